#include "base/bytes.h"
#include "base/check.h"
#include "daemon/etcd/standing.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace perch::daemon::etcd;
  const auto standing = parse_standing(perch::text_of({data, size}));
  if (!standing) return 0;
  PERCH_CHECK(parse_record(to_json(standing->record)) == standing->record);
  (void)start_without_quorum({.others = {*standing}, .controllers = 3});
  return 0;
}
