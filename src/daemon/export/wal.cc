#include "daemon/export/wal.h"

#include <array>

#include <boost/endian/conversion.hpp>

#include "base/reader.h"

namespace perch::daemon::wal {
namespace {

// Boost's CRC cannot go on from a finished checksum, which is how each file of the log begins.
uint32_t extend_crc32c(uint32_t crc, Bytes bytes) {
  static constexpr auto kTable = [] {
    std::array<uint32_t, 256> table{};
    for (uint32_t byte = 0; byte < table.size(); ++byte) {
      uint32_t remainder = byte;
      for (int bit = 0; bit < 8; ++bit) remainder = remainder >> 1 ^ (remainder & 1) * 0x82f63b78;
      table.at(byte) = remainder;
    }
    return table;
  }();
  crc = ~crc;
  for (const uint8_t byte : bytes) crc = kTable.at((crc ^ byte) & 0xff) ^ crc >> 8;
  return ~crc;
}

// A frame begins with a word that has its length in the low 56 bits, and that of its padding in the next 3.
constexpr int kLengthBits = 56;

}  // namespace

bool read_entries(std::string_view file, uint64_t after, Entries& entries) {
  uint32_t checksum = 0;
  for (Reader in(bytes_of(file)); !in.empty();) {
    const uint64_t frame = boost::endian::endian_reverse(in.u64());  // little-endian
    // A file is allocated in advance, and so ends in zeros.
    if (frame == 0) return std::ranges::all_of(in.rest(), [](uint8_t byte) { return byte == 0; });
    const Bytes bytes = in.take(frame & ((uint64_t{1} << kLengthBits) - 1));
    in.skip(frame >> kLengthBits & 7);

    Record record;
    if (!in.ok() || !record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return false;
    checksum = record.type() == Record::CHECKSUM ? record.checksum()
                                                 : extend_crc32c(checksum, bytes_of(record.data()));
    if (checksum != record.checksum()) return false;
    if (record.type() != Record::ENTRY) continue;

    Entry entry;
    if (!entry.ParseFromString(record.data())) return false;
    const uint64_t index = entry.index();
    entries.erase(entries.lower_bound(index), entries.end());
    if (index > after) entries.emplace(index, std::move(entry));
  }
  return true;
}

}  // namespace perch::daemon::wal
