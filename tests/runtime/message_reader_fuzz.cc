#include <vector>

#include "base/check.h"
#include "runtime/stream.h"

namespace perch::runtime {
namespace {

std::vector<Buffer> messages_in(Bytes bytes, size_t piece) {
  MessageReader reader;
  std::vector<Buffer> messages;
  for (size_t at = 0; at < bytes.size() && !reader.broken(); at += piece) {
    reader.feed(bytes.subspan(at, std::min(piece, bytes.size() - at)));
    while (const auto message = reader.next()) messages.push_back(copy_of(*message));
    reader.trim();
  }
  return messages;
}

}  // namespace
}  // namespace perch::runtime

// The messages must not depend on how TCP happened to cut the bytes. The first byte says how.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const perch::Bytes bytes(data + 1, size - 1);
  PERCH_CHECK(perch::runtime::messages_in(bytes, data[0] + 1) == perch::runtime::messages_in(bytes, size));
  return 0;
}
