// Sends, receives and frees a border's bulk in slices.

#include "border/border.h"
#include "border/pour.h"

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
