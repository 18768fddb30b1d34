#include "wire/bundle_parts.h"

#include "base/check.h"

namespace perch::wire {
namespace {

constexpr size_t kHeadersBytes = FabricHeader::kBytes + 10;
constexpr size_t kMostParts = 64;
static_assert(kMostParts * (kBaseDatagramBytes - kHeadersBytes) >= UINT16_MAX);

}  // namespace

std::vector<Buffer> split_bundle(FabricHeader header, Bytes body, uint32_t number, size_t limit) {
  PERCH_CHECK(limit >= kBaseDatagramBytes && body.size() <= UINT16_MAX);
  const BundleKind kind = std::exchange(header.kind, BundleKind::part);
  std::vector<Buffer> parts;
  for (size_t offset = 0; offset < body.size(); offset += limit - kHeadersBytes) {
    const Bytes piece = body.subspan(offset, std::min(limit - kHeadersBytes, body.size() - offset));
    const auto index = static_cast<uint8_t>(parts.size());
    Writer out(parts.emplace_back(kHeadersBytes + piece.size()));
    write(out, header);
    out.u8(raw(kind));
    out.u32(number);
    out.u8(index);
    out.u16(static_cast<uint16_t>(offset));
    out.u16(static_cast<uint16_t>(body.size()));
    out.bytes(piece);
  }
  return parts;
}

std::optional<Reassembly::Whole> Reassembly::add(Bytes part) {
  Reader in(part);
  const BundleKind kind{in.u8()};
  const uint32_t number = in.u32();
  const size_t index = in.u8();
  const size_t offset = in.u16();
  const size_t length = in.u16();
  const Bytes piece = in.rest();
  if (!in.ok() || index >= kMostParts) return std::nullopt;

  auto bundle = std::ranges::find(incomplete_, number, &Incomplete::number);
  if (bundle == incomplete_.end()) {
    if (incomplete_.size() == most_bundles_) incomplete_.pop_front();
    bundle = incomplete_.insert(incomplete_.end(), {.number = number, .body = Buffer(length)});
  }
  const uint64_t bit = uint64_t{1} << index;
  if ((bundle->indexes & bit) != 0 || offset + piece.size() > bundle->body.size()) return std::nullopt;
  bundle->indexes |= bit;
  bundle->bytes += piece.size();
  std::ranges::copy(piece, MutableBytes(bundle->body).subspan(offset).begin());
  if (bundle->bytes < bundle->body.size()) return std::nullopt;

  Whole whole{kind, std::move(bundle->body)};
  incomplete_.erase(bundle);
  return whole;
}

}  // namespace perch::wire
