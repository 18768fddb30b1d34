#pragma once

// Where our answer to a packet from the backbone may go. The sandbox and the gate both go by this.
//
// The answer quotes the packet, whose source may be forged. So it goes back to the PE that sent it, or to one
// that the packet itself could have reached.

#include <algorithm>
#include <span>

#include "config/remote_pes.h"

namespace perch::fib {

// Tenants admit each other in pairs, so two PEs that such a customer admits may be strangers, even if they
// use the same targets.
inline bool may_know_strangers(const config::Customer& customer) {
  return customer.internet != config::Internet::gateway && config::has_partners(customer.vpn);
}

// Only with one tenant and one target each way are all PEs of one VPN, as a split hub's two halves are to its
// spoke.
inline bool has_one_vpn(const config::Customer& customer) {
  const config::Vpn& vpn = customer.vpn;
  return !may_know_strangers(customer) && vpn.import_targets.size() <= 1 && vpn.export_targets.size() <= 1;
}

struct Sender {
  Ipv4Address pe;
  bool is_asbr = false;
  bool is_internet = false;  // it has used the label of the public prefixes
  bool is_one_way = false;   // the config vouches for it, and no route shows whose it is
};

// `best` is the route of the packet's source. `others` has these, each of which may give no next hop:
//
//   to_internet()     a way to the source by an Internet gateway
//   at_sender()       the sender's own path to it, which need not be the best
//   onward()          the backbone's next hops that a packet from the sender to it would take
//   in_senders_vpn()  the best, if its targets show that it is of the sender's VPN
//
// and is_asbr(next_hop). A gate knows fewer paths than a sandbox, and so is silent more often.
template <class NextHop, class Others>
std::span<const NextHop> next_hops_back(std::span<const NextHop> best, const Sender& sender, bool is_one_vpn,
                                        const Others& others) {
  if (sender.is_internet && std::ranges::none_of(best, &NextHop::is_internet)) return others.to_internet();
  if (best.empty() || best.front().kind != NextHop::Kind::backbone) return best;
  const auto own = std::ranges::find(best, IpAddress::from(sender.pe), &NextHop::address);
  if (own != best.end()) return {own, 1};
  const auto is_asbr = [&](const NextHop& hop) { return others.is_asbr(hop); };
  if (sender.is_asbr || std::ranges::any_of(best, is_asbr)) {
    const std::span<const NextHop> back = others.at_sender();
    return back.empty() && sender.is_asbr && is_one_vpn && std::ranges::all_of(best, is_asbr) ? best : back;
  }
  // The caller keeps these to the Internet, where any gateway will do.
  if (sender.is_internet) return best;
  if (sender.is_one_way && is_one_vpn) return best;
  if (const std::span<const NextHop> onward = others.onward(); !onward.empty()) return onward;
  if (const std::span<const NextHop> back = others.at_sender(); !back.empty()) return back;
  return others.in_senders_vpn();
}

}  // namespace perch::fib
