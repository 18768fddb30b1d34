// Sends, receives and frees a border's bulk in slices, and keeps a copy of it up to date by its changes.

#include "border/border.h"
#include "border/difference.h"

namespace perch::border {
namespace {

constexpr Cost kDismantledAtOnce = 1 * kMillisecond;  // freeing takes less than saving would

}  // namespace

bool Border::Bulk::take_slice(Cost allowance, Bulk& slice) { return Pourer(allowance).pour(*this, slice); }

bool Border::Bulk::dismantle() {
  Bulk slice;
  return take_slice(kDismantledAtOnce, slice);
}

Border::Bulk Border::exchange_bulk(Bulk bulk) {
  std::swap(rib_, bulk.rib);
  std::swap(peers_, bulk.peers);
  std::swap(outside_, bulk.outside);
  return bulk;
}

bool Border::add_slice(Bulk slice, bool is_last) {
  if (!slice.rib.fits(rib_)) return false;
  open_links_ += slice.rib.open_links();
  std::vector<Ipv4Address> completed;
  for (const auto& [address, entry] : slice.peers) {
    if (entry.peer.address() == address) completed.push_back(address);
  }
  Bulk whole = exchange_bulk({});
  slice.take_slice(kUnlimited, whole);
  exchange_bulk(std::move(whole));

  for (const Ipv4Address address : completed) {
    if (!rib_.has_peer(address)) return false;
    update_status(address);
  }
  has_outside_changed_ = false;
  return !is_last || (open_links_ == 0 && has_sound_peers());
}

Border::Changes Border::Changes::between(const Bulk& before, const Bulk& after) {
  Changes changes;
  Difference::find(before, after, changes.gone, changes.changed);
  return changes;
}

// A peer is touched when its status changes, so the statuses of all the others still hold.
bool Border::add_changes(Border& former, Changes changes) {
  std::vector<Ipv4Address> touched;
  for (const Bulk* part : {&changes.gone, &changes.changed}) {
    for (const auto& [address, unused] : part->peers) {
      touched.push_back(address);
      if (Entry* entry = former.peers_.find(address)) former.set_status(address, *entry, {});
    }
  }
  Bulk whole = former.exchange_bulk({});
  Difference::remove(changes.gone, whole);
  const bool fits = changes.changed.rib.fits(whole.rib);
  changes.changed.take_slice(kUnlimited, whole);
  exchange_bulk(std::move(whole));
  auto theirs = former.sums_of_statuses();
  sums_of_statuses().swap(theirs);

  for (const Ipv4Address address : touched) {
    if (peers_.contains(address) != rib_.has_peer(address)) return false;
    if (peers_.contains(address)) update_status(address);
  }
  has_outside_changed_ = false;
  return fits && std::ranges::all_of(outside_, [&](Ipv4Address each) { return peers_.contains(each); });
}

bool Border::dismantle() {
  Bulk own = exchange_bulk({});
  const bool has_ended = own.dismantle();
  exchange_bulk(std::move(own));
  free_scrap();
  return has_ended && scrap_.empty();
}

void Border::free_scrap() {
  if (!scrap_.empty() && scrap_.back().dismantle()) scrap_.pop_back();
}

}  // namespace perch::border
