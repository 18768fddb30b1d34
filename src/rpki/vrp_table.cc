#include "rpki/vrp_table.h"

#include <bit>

#include "base/prefetch.h"
#include "base/random.h"

namespace perch::rpki {
namespace {

constexpr size_t kIndexStep = 8;

}  // namespace

VrpTable::Entry::Entry(const Vrp& vrp)
    : high(load_be<uint64_t>(vrp.prefix.address.octets.data())),
      low(load_be<uint64_t>(&vrp.prefix.address.octets[8])),
      asn(vrp.asn),
      family(vrp.prefix.family()),
      length(vrp.prefix.length),
      max_length(vrp.max_length) {}

bool VrpTable::Entry::covers(const Entry& other) const {
  const int common_bits =
      high != other.high ? std::countl_zero(high ^ other.high) : 64 + std::countl_zero(low ^ other.low);
  return family == other.family && length <= other.length && length <= common_bits;
}

// One response may both announce and withdraw an entry, so only the sum counts.
Result<VrpTable, VrpTable::Conflict> VrpTable::with(Changes changes) const {
  std::ranges::sort(changes.entries_, [](const Entry& a, const Entry& b) { return a.key() < b.key(); });
  VrpTable next;
  next.entries_.reserve(size() + changes.size());
  auto old = entries_.begin();
  for (auto change = changes.entries_.begin(); change != changes.entries_.end();) {
    const Entry entry = *change;
    for (; old != entries_.end() && old->key() < entry.key(); ++old) next.append(*old);
    int copies = old != entries_.end() && old->key() == entry.key() ? 1 : 0;
    old += copies;
    for (; change != changes.entries_.end() && change->key() == entry.key(); ++change)
      copies += change->is_withdrawal ? -1 : 1;
    if (copies < 0) return Conflict::unknown_withdrawal;
    if (copies > 1) return Conflict::duplicate_announcement;
    if (copies == 1) next.append(entry);
  }
  for (; old != entries_.end(); ++old) next.append(*old);
  return next;
}

std::vector<Vrp> VrpTable::all() const {
  std::vector<Vrp> vrps;
  vrps.reserve(size());
  for (const Entry& entry : entries_) {
    IpAddress address{entry.family};
    store_be(address.octets.data(), entry.high);
    store_be(&address.octets[8], entry.low);
    vrps.push_back({{address, entry.length}, entry.max_length, entry.asn});
  }
  return vrps;
}

void VrpTable::append(const Entry& entry) {
  auto parent = static_cast<uint32_t>(entries_.size());
  while (parent != 0 && !(entries_[parent - 1].covers(entry) && entries_[parent - 1].length < entry.length))
    parent = entries_[parent - 1].parent;
  if (entries_.size() % kIndexStep == 0) index_.push_back(entry.short_key());
  entries_.push_back(entry);
  entries_.back().parent = parent;
  const uint64_t rest =
      uint64_t{entry.asn} << 24 | raw(entry.family) << 16 | entry.length << 8 | entry.max_length;
  digest_ += mix(mix(mix(entry.high) + entry.low) + rest);
}

size_t VrpTable::count_up_to(const Entry& route) const {
  const auto equal = std::ranges::equal_range(index_, route.short_key());
  const size_t first = kIndexStep * std::max<ptrdiff_t>(equal.begin() - index_.begin() - 1, 0);
  const size_t end = std::min<size_t>(kIndexStep * (equal.end() - index_.begin()), size());
  const auto near = std::span(entries_).first(end).subspan(first);
  for (const Entry& each : near.first(std::min(near.size(), kIndexStep))) prefetch_line(&each);
  return first + (std::ranges::partition_point(
                      near, [&](const Entry& each) { return each.prefix() <= route.prefix(); }) -
                  near.begin());
}

// Every entry that covers the route is the last one at or before it, or an ancestor of that.
config::Validity VrpTable::validate(const Prefix& prefix, config::Asn origin, bool ignores_max_length) const {
  const Entry route({prefix});
  config::Validity validity = config::Validity::not_found;
  for (size_t place = count_up_to(route); place != 0; place = entries_[place - 1].parent) {
    Entry wanted = entries_[place - 1];
    if (!wanted.covers(route)) continue;
    validity = config::Validity::invalid;
    wanted.asn = origin;
    wanted.max_length = ignores_max_length ? 0 : prefix.length;
    // A prefix has one entry as a rule, but whoever holds it can give it any number.
    size_t count = 1;
    while (count < place && entries_[place - count - 1].prefix() == wanted.prefix())
      count = std::min(2 * count, place);
    const auto candidates = std::span(entries_).first(place).last(count);
    const auto found = std::ranges::partition_point(
        candidates, [&](const Entry& each) { return each.key() < wanted.key(); });
    if (origin != 0 && found != candidates.end() && found->asn == origin) return config::Validity::valid;
  }
  return validity;
}

}  // namespace perch::rpki
