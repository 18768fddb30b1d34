#include "lab/part/record_file.h"

#include <zstd.h>

#include "base/archive.h"
#include "base/check.h"
#include "lab/check/abridge.h"

namespace perch::lab {
namespace {

constexpr int kLevel = 12;
constexpr size_t kLargestUnpacked = 1 << 30;
constexpr Duration kFinest = 10ms;
constexpr Duration kCoarsest = 1h;

Buffer compress(const RecordFile& record) {
  const Buffer plain = save(record);
  Buffer packed(ZSTD_compressBound(plain.size()));
  const size_t size = ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), kLevel);
  PERCH_CHECK(ZSTD_isError(size) == 0);
  packed.resize(size);
  return packed;
}

}  // namespace

Buffer pack(const RecordFile& record, const Plan& plan) {
  Buffer whole = compress(record);
  if (whole.size() <= kRecordBytes || !record.part.peers) return whole;
  RecordFile brief = record;
  pool_histograms(*brief.part.peers, plan);
  for (Duration resolution = kFinest; resolution < kCoarsest; resolution *= 2) {
    if (Buffer packed = compress(brief); packed.size() <= kRecordBytes) return packed;
    abridge(*brief.part.peers, resolution);
  }
  return whole;
}

std::optional<RecordFile> unpack(Bytes packed) {
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());  // its errors are huge
  if (size > kLargestUnpacked) return std::nullopt;
  Buffer plain(size);
  if (ZSTD_decompress(plain.data(), plain.size(), packed.data(), packed.size()) != size) return std::nullopt;
  return load<RecordFile>(plain);
}

}  // namespace perch::lab
