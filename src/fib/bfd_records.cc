#include "fib/bfd_records.h"

#include "fib/batch.h"
#include "fib/bfd_path.h"

namespace perch::fib {
namespace {

constexpr uint32_t kDiscriminatorBits = 32;

}  // namespace

void BfdRecords::expect(const wire::Frame& frame, const std::optional<Reply>& reply) {
  const UserFrame bytes{frame.bytes};
  const u8* ethernet = bytes.peek<kEthernetBytes>(0);
  if (ethernet == nullptr) return;
  Packet p{.vni = raw(frame.port.vni),
           .via = frame.port.via.value,
           .source_mac = get_mac(ethernet + 6),
           .packet_at = kEthernetBytes};
  const auto room = static_cast<u32>(frame.bytes.size()) - kEthernetBytes;
  BfdSample sample{};
  p.is_ipv6 = get<u16>(ethernet + wire::kTagsAt) == kEtherIpv6;
  if (!(p.is_ipv6 != 0 ? parse_ipv6(bytes, room, p) : parse_ipv4(bytes, room, p)) ||
      !read_bfd(bytes, p, sample))
    return;
  BfdRecord record{sample};
  if (reply && reply->frame.size() == kEthernetBytes + p.packet_bytes) {
    for (u32 i = 0; i < p.packet_bytes / sizeof(u32); ++i)
      record.reply.words[i] = get<u32>(&reply->frame[kEthernetBytes + i * sizeof(u32)]);
    record.reply.way = u64{reply->its_switch.address.value} << 32 | u64{reply->its_switch.port} << 16;
    record.reply.least_gap = reply->least_gap.count();
    record.reply_from = reply->from.time_since_epoch().count();
  }
  const Ref known = find(Memory(account_), root_, sample.key());
  if (known != 0 && std::memcmp(&account_.at<BfdRecord>(known), &record, offsetof(BfdRecord, heard_at)) == 0)
    return;
  const bool has_room = arena_.has_room(TrieWriter::kMaxChangeBytes + arena_.size() / 8);
  set(KeyPrefix::of(sample.key(), kDiscriminatorBits), has_room ? account_.add(record) : 0);
}

void BfdRecords::put_off_reply(uint32_t discriminator, Time until) {
  if (const Ref found = find(Memory(account_), root_, ipv4_key(discriminator)); found != 0)
    publish(account_.at<BfdRecord>(found).reply_from, until.time_since_epoch().count());
}

void BfdRecords::remove(uint32_t discriminator) {
  if (root_ != 0) set(KeyPrefix::of(ipv4_key(discriminator), kDiscriminatorBits), 0);
}

void BfdRecords::clear() {
  if (root_ == 0) return;
  TrieWriter trie(account_, root_);
  const std::vector<TrieWriter::Entry> entries = trie.read({}, SIZE_MAX);
  trie.replace(0);
  for (const TrieWriter::Entry& entry : entries) account_.retire(entry.value, sizeof(BfdRecord));
}

void BfdRecords::set(const KeyPrefix& key, Ref record) {
  if (const Ref before = TrieWriter(account_, root_).set(key, record); before != 0)
    account_.retire(before, sizeof(BfdRecord));
}

BfdRecords::Heard BfdRecords::take(uint32_t discriminator) {
  const Ref found = find(Memory(account_), root_, ipv4_key(discriminator));
  if (found == 0) return {};
  BfdRecord& record = account_.at<BfdRecord>(found);
  const uint64_t packets =
      once(record.packets) != 0 ? __atomic_exchange_n(&record.packets, 0, __ATOMIC_ACQUIRE) : 0;
  return {Time(Duration(once(record.heard_at))), packets, record.reply.way != 0};
}

}  // namespace perch::fib
