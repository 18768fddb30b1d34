#include "outside.h"

namespace perch::sim {
namespace {

Endpoint endpoint_of(lab::SwitchRole role) { return {switch_address(role), kOutsidePort}; }

lab::Underlay addresses_for(const Site& site) {
  using enum lab::SwitchRole;
  lab::SiteUnderlay underlay;
  for (const Machine* io : site.io_nodes()) underlay.io_nodes.push_back({io->address(), kOutsidePort});
  underlay.shards.push_back(
      {endpoint_of(customers), {endpoint_of(reflector_0), endpoint_of(reflector_1)}, endpoint_of(rogue)});
  return {underlay};
}

}  // namespace

Ipv4Address switch_address(lab::SwitchRole role) { return {0x7f010901u + raw(role)}; }

Outside::Outside(Timeline& timeline, Underlay& underlay, const Site& site, const lab::Plan& plan)
    : timeline_(timeline),
      addresses_(addresses_for(site)),
      bfd_(plan),
      shard_(plan, addresses_, 0, [this, &underlay](lab::SwitchId from, std::span<const Datagram> datagrams) {
        for (const Datagram& datagram : datagrams) {
          bfd_.observe(timeline_.now(), BfdWatch::Sender::router, datagram.bytes);
          for (const Endpoint to :
               floods_ ? std::span(std::as_const(addresses_).front().io_nodes) : std::span(&datagram.peer, 1))
            underlay.send(endpoint_of(from.role), {to, datagram.bytes});
        }
      }) {
  for (uint8_t number = 0; number < lab::kSwitchesPerSite; ++number) {
    const lab::SwitchRole role{number};
    underlay.plug(endpoint_of(role).address, switches_.emplace_back(*this, lab::SwitchId{0, role}));
  }
}

bool Outside::has_recovered() const {
  const lab::Progress progress = shard_.progress();
  return progress.converged() && progress.configs_awaited == 0 && bfd_.all_up();
}

void Outside::run_at(Time when) {
  if (when >= run_at_) return;
  run_at_ = when;
  timeline_.at(when, [this, when] {
    if (run_at_ != when) return;
    run_at_ = kNever;
    run_at(std::max(shard_.poll(when), when + 100us));
  });
}

}  // namespace perch::sim
