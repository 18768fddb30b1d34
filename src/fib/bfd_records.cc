#include "fib/bfd_records.h"

#include "fib/batch.h"
#include "fib/bfd_path.h"

namespace perch::fib {
namespace {

constexpr uint32_t kDiscriminatorBits = 32;

}  // namespace

void BfdRecords::expect(const wire::Frame& frame) {
  const UserFrame bytes{frame.bytes};
  const u8* ethernet = bytes.peek<kEthernetBytes>(0);
  if (ethernet == nullptr) return;
  Packet p{.vni = raw(frame.port.vni),
           .via = frame.port.via.value,
           .source_mac = get_mac(ethernet + 6),
           .packet_at = kEthernetBytes};
  const auto room = static_cast<u32>(frame.bytes.size()) - kEthernetBytes;
  BfdSample sample{};
  if (!(parse_ipv4(bytes, room, p) || parse_ipv6(bytes, room, p)) || !read_bfd(bytes, p, sample)) return;
  const Ref known = find(Memory(account_), root_, sample.key());
  if (known != 0 && sample.is_like(account_.at<BfdRecord>(known).sample)) return;
  if (arena_.has_room(TrieWriter::kMaxChangeBytes + arena_.size() / 8))
    set(KeyPrefix::of(sample.key(), kDiscriminatorBits), account_.add(BfdRecord{sample}));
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
  return {Time(Duration(once(record.heard_at))), packets};
}

}  // namespace perch::fib
