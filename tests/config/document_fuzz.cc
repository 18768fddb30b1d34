// Whatever is accepted must print to something that reads back the same, and every refusal must fit in JSON.

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "config/document.h"

using namespace perch;
using namespace perch::config;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto document = parse_document(text_of({data, size}));
  if (!document) {
    PERCH_CHECK(!nlohmann::json(to_string(document.error())).dump().empty());
    return 0;
  }
  for (const std::string& text : {to_yaml(*document), to_json(*document).dump()}) {
    const auto again = parse_document(text);
    PERCH_CHECK(again && *again == *document);
  }
  return 0;
}
