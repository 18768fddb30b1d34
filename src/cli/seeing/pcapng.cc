#include "cli/seeing/pcapng.h"

#include <system_error>

#include "base/writer.h"

namespace perch::cli {
namespace {

constexpr uint32_t kSectionHeader = 0x0a0d0d0a;
constexpr uint32_t kInterfaceDescription = 1;
constexpr uint32_t kEnhancedPacket = 6;

void add_padded(Appender& out, Bytes bytes) {
  out.bytes(bytes);
  for (size_t size = bytes.size(); size % 4 != 0; ++size) out.u8(0);
}

void add_only_option(Appender& out, uint16_t code, Bytes value) {
  out.u16(code);
  out.u16(static_cast<uint16_t>(value.size()));
  add_padded(out, value);
  out.u32(0);
}

}  // namespace

PcapngWriter::PcapngWriter(std::FILE* file) : file_(file) {
  Buffer body;
  Appender out(body);
  out.u32(0x1a2b3c4d);  // shows the byte order
  out.u16(1);
  out.u16(0);
  out.u64(UINT64_MAX);  // the length is not known
  write_block(kSectionHeader, body);
}

void PcapngWriter::add(const std::string& interface, std::chrono::microseconds since_1970, bool inbound,
                       Bytes frame) {
  constexpr uint16_t kFlags = 2;
  Buffer body;
  Appender out(body);
  out.u32(number_of(interface));
  out.u64(since_1970.count());
  out.u32(frame.size());
  out.u32(frame.size());
  add_padded(out, frame);
  add_only_option(out, kFlags, std::array<uint8_t, 4>{0, 0, 0, inbound ? uint8_t{1} : uint8_t{2}});
  write_block(kEnhancedPacket, body);
}

uint32_t PcapngWriter::number_of(const std::string& interface) {
  constexpr uint16_t kEthernet = 1;
  constexpr uint16_t kName = 2;
  const auto [entry, is_new] = interfaces_.try_emplace(interface, interfaces_.size());
  if (!is_new) return entry->second;
  Buffer body;
  Appender out(body);
  out.u16(kEthernet);
  out.u16(0);
  out.u32(0);  // frames are not cut
  add_only_option(out, kName, bytes_of(interface));
  write_block(kInterfaceDescription, body);
  return entry->second;
}

void PcapngWriter::write_block(uint32_t type, Bytes body) {
  const uint32_t length = body.size() + 12;
  Buffer block;
  Appender out(block);
  out.u32(type);
  out.u32(length);
  out.bytes(body);
  out.u32(length);
  if (std::fwrite(block.data(), 1, block.size(), file_) != block.size()) {
    throw std::system_error(errno, std::generic_category(), "cannot write");
  }
}

}  // namespace perch::cli
