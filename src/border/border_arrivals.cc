// A client that comes from another pair asks when it may leave that: once all our peers have its routes. One
// round answers all that had asked when it began. See "Pairs" in rules.md, and spec/pairs.pml.

#include "border/border.h"

namespace perch::border {

using bgp::Notice;

void Border::tell_other_pairs(Time now, Notice kind, Ipv4Address client) {
  for (const Ipv4Address address : outside_) {
    if (!site().border_at(address)) continue;
    peers_.at(address).peer.send_membership(now, notice(kind, client), true);
    update_status(address);
  }
}

bool Border::has_whole_table_of(Ipv4Address address) {
  const Peer* client = find(IpAddress::from(address));
  return client != nullptr && client->is_client() && client->is_in_step() && !rib_.lacks_routes_of(address);
}

// A question that we leave unanswered for lack of routes comes again after our refresh.
void Border::on_notice(Time now, Peer& sender, Target said) {
  const Ipv4Address subject{static_cast<uint32_t>(said)};
  if (sender.is_client()) {
    if (said == notice(Notice::arriving, {}) && !rib_.lacks_routes_of(sender.address()))
      arrivals_.waiting.insert(sender.address());
  } else if (!site().border_at(sender.address())) {
    return;
  } else if (said == notice(Notice::arriving, {})) {
    if (!rib_.lacks_routes_of(sender.address()))
      sender.send_membership(now, notice(Notice::passed_on, {}), true);
  } else if (said == notice(Notice::passed_on, {})) {
    sender.note_receipt();
  } else if (said == notice(Notice::lost_client, subject)) {
    if (has_whole_table_of(subject)) arrivals_.waiting.insert(subject);
  } else if (Peer* client = find(IpAddress::from(subject));
             client != nullptr && client->is_client() && client->session().established() == nullptr) {
    client->flush_stale(rib_);
    update_status(subject);
  }
}

void Border::advance_arrivals(Time now) {
  if (arrivals_.served.empty()) {
    if (restart_.active()) return;
    arrivals_.served = std::exchange(arrivals_.waiting, {});
    for (const Ipv4Address address : outside_) {
      arrivals_.awaited.insert(address);
      peers_.at(address).peer.begin_receipt(rib_);
    }
  }
  std::erase_if(arrivals_.awaited, [&](Ipv4Address address) {
    if (!outside_.contains(address)) return true;
    const bool is_given =
        peers_.at(address).peer.ask_for_receipt(now, rib_, site().border_at(address).has_value());
    update_status(address);
    return is_given;
  });
  if (!arrivals_.awaited.empty()) return;
  for (const Ipv4Address address : std::exchange(arrivals_.served, {})) {
    if (!has_whole_table_of(address)) continue;
    peers_.at(address).peer.send_membership(now, notice(Notice::passed_on, {}), true);
    update_status(address);
    tell_other_pairs(now, Notice::covered_client, address);
  }
  if (!arrivals_.waiting.empty()) advance_arrivals(now);
}

bool Peer::is_about_pairs(Target target) {
  const Ipv4Address subject{static_cast<uint32_t>(target)};
  return std::ranges::any_of(
      std::array{Notice::arriving, Notice::passed_on, Notice::lost_client, Notice::covered_client},
      [&](Notice kind) { return target == notice(kind, subject); });
}

void Peer::begin_receipt(Rib& rib) {
  bytes_to_receipt_.reset();
  rib.count_pending_as_feed(address());
}

// One that is down is waited for while it may still be using our routes. Another pair must say that it has
// kept them, as it may be short of memory.
bool Peer::ask_for_receipt(Time now, const Rib& rib, bool is_other_pair) {
  const bgp::Channel* channel = session_.established();
  if (channel == nullptr || owes_end_of_rib_) {
    bytes_to_receipt_.reset();
    return channel == nullptr && !may_hold_stale_routes();
  }
  if (!bytes_to_receipt_ && !rib.is_feeding(address())) {
    bytes_to_receipt_ = is_other_pair ? UINT64_MAX : channel->tcp().unacknowledged();
    if (is_other_pair) send_membership(now, notice(Notice::arriving, {}), true);
  }
  if (bytes_to_receipt_ != 0) return false;
  // A kernel goes on acknowledging for a daemon that is stopped, so this waits for the peer's next message.
  return is_other_pair || channel->hold_time() == 0s || channel->last_heard() >= now;
}

void Peer::note_receipt() {
  if (bytes_to_receipt_) bytes_to_receipt_ = 0;
}

}  // namespace perch::border
