// Whatever a value in etcd holds, it is either refused or read into something that can be stored again.

#include "base/check.h"
#include "controller/store/records.h"

namespace perch::controller {
namespace {

template <class Record>
void check_round_trip(const std::string& value) {
  const auto record = decode<Record>(value);
  if (!record) return;
  const std::string again = encode(*record);
  const auto reread = decode<Record>(again);
  PERCH_CHECK(reread && encode(*reread) == again);
}

}  // namespace
}  // namespace perch::controller

// The input is a key, a line break and a value.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace perch::controller;
  const std::string_view text = perch::text_of({data, size});
  const size_t end = text.find('\n');
  if (end == std::string_view::npos) return 0;
  const std::string value(text.substr(end + 1));
  static_cast<void>(decode_state({.entries = {{keys::kState + std::string(text.substr(0, end)), value}}}));
  check_round_trip<LeaderRecord>(value);
  check_round_trip<CatalogRecord>(value);
  check_round_trip<CustomerRecord>(value);
  check_round_trip<TermRecord>(value);
  check_round_trip<NodeRecord>(value);
  check_round_trip<RevisionRecord>(value);
  check_round_trip<UndoRecord>(value);
  return 0;
}
