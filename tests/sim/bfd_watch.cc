#include "bfd_watch.h"

#include "lab/model/addresses.h"
#include "wire/bfd.h"
#include "wire/ip_frame.h"
#include "wire/tagged_frame.h"

namespace perch::sim {
namespace {

std::optional<wire::BfdPacket> bfd_in(Bytes bytes) {
  const auto frame = wire::parse_ethernet(bytes);
  const auto packet = frame ? wire::parse_ip(*frame) : std::nullopt;
  return packet && packet->protocol == wire::Protocol::udp ? wire::parse_bfd(*packet) : std::nullopt;
}

}  // namespace

BfdWatch::BfdWatch(const lab::Plan& plan) {
  for (const lab::CustomerPlan& customer : plan.customers()) {
    for (lab::PeerIndex router = lab::kReflectors; router < customer.peers(); ++router) {
      if (lab::traits_of(customer, router).bfd) said_up_at_.try_emplace(lab::vni_of(customer, router));
    }
  }
}

void BfdWatch::observe(Time now, Sender sender, Bytes datagram) {
  std::ignore = wire::for_each_frame(datagram, [&](Vni vni, Bytes tagged) {
    Buffer copy;
    wire::Frame frame{{vni}, tagged};
    wire::remove_tags(frame, copy);
    const auto session = said_up_at_.find(frame.port.vni);
    const auto packet = session == said_up_at_.end() ? std::nullopt : bfd_in(frame.bytes);
    if (!packet) return;
    session->second[raw(sender)] = packet->state == wire::BfdState::up ? std::optional(now) : std::nullopt;
  });
}

bool BfdWatch::all_up() const {
  return std::ranges::all_of(said_up_at_, [&](const auto& session) {
    return session.second[0] >= trusted_from_ && session.second[1] >= trusted_from_;
  });
}

}  // namespace perch::sim
