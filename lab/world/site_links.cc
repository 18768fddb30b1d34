#include "lab/world/site_links.h"

#include "lab/speakers/customer.h"

namespace perch::lab {

SiteLinks::SiteLinks(ShardContext& context, uint32_t site, Customer& spokesman)
    : context_(context),
      site_(site),
      spokesman_(spokesman),
      hold_time_(std::max(context.plan.scenario().hold_s * 1s, 3s)),
      ways_(context.plan.scenario().fleet.sites) {
  context.schedule.wake(*this);
}

Link SiteLinks::link_to(ShardContext& context, uint32_t from_site, uint32_t to_site, uint32_t shard,
                        PeerIndex gateway) {
  Link link(*context.switches[SwitchId{from_site, switch_of(gateway)}.index()],
            {{kCoreVni}, peer_mac(gateway), peer_mac(gateway)});
  link.learn(context.underlay[to_site].shards[shard].reflectors.at(gateway));
  return link;
}

// The two gateways take turns, so one of them is enough.
size_t SiteLinks::poll(Time now) {
  if (now < greet_at_) return 0;
  greet_at_ = now + silence() / 4;
  turn_ ^= 1;
  for (uint32_t site = 0; site < ways_.size(); ++site) {
    if (site == site_) continue;
    Link link = link_to(context_, site_, site, context_.plan.first_shard_of(site), turn_);
    const wire::IpHeader header{IpAddress::from(reflector_address(site_, turn_)),
                                IpAddress::from(reflector_address(site, turn_)), kGreeting, 64};
    wire::add_ip_frame(link, link.hop(), header, 1)[0] = ways_[site].heard_at > now - silence() * 3 / 4;
  }
  return 0;
}

void SiteLinks::on_greeting(Time now, const wire::IpPacket& packet) {
  const uint32_t site = site_of(packet.source.v4());
  if (site >= ways_.size() || packet.payload.size() != 1) return;
  Way& way = ways_[site];
  way.heard_at = now;
  if (packet.payload[0] != 0 && std::exchange(way.worked_at, now) < now - silence()) way.cut_until = now;
}

// Both ends may call at once. The connection that loses carries no UPDATE.
void SiteLinks::on_segment(Time now, const wire::IpPacket& packet) {
  const auto segment = tcp::decode(packet.source, packet.destination, packet.payload);
  if (!segment) return;
  const Ends ends{packet.source.v4(), packet.destination.v4()};
  const Ports ports{segment->tuple.remote_port, segment->tuple.local_port};
  std::map<Ports, Connection>& all = connections_[ends];
  if (!segment->header.has(tcp::kSyn) && !all.contains(ports)) return;
  Connection& connection = all[ports];
  if (connection.stream.is_begun_anew_by(*segment))
    on_ended(now, ends, std::exchange(connection, {}), "began again");
  connection.stream.add(*segment);

  bool is_over = segment->header.has(tcp::kFin) || segment->header.has(tcp::kRst);
  std::string why = "was closed";
  for (auto message = connection.stream.take(); message && *message; message = connection.stream.take()) {
    const auto [type, body] = **message;
    if (type == MessageType::notification) {
      is_over = true;
      why = fmt::format("ended with the notification {}",
                        fmt::join(body.first(std::min<size_t>(body.size(), 2)), "/"));
      break;
    }
    connection.spoke_at = now;
    if (type != MessageType::update || std::exchange(connection.is_established, true)) continue;
    std::erase_if(all, [&](const auto& other) {
      if (other.first != ports) on_ended(now, ends, other.second, "was replaced");
      return other.first != ports;
    });
  }
  if (is_over) on_ended(now, ends, all.extract(ports).mapped(), why);
}

// What was held up by a cut may still arrive after it, when the other end has given the session up.
void SiteLinks::on_ended(Time now, Ends ends, const Connection& connection, std::string_view why) {
  const uint32_t site = site_of(ends.first);
  const Way& way = ways_[site];
  const bool was_cut = way.worked_at < now - silence() || way.cut_until > connection.spoke_at - hold_time_;
  if (!connection.is_established || was_cut) return;
  spokesman_.count_reset(
      now, kBetweenSites,
      fmt::format("the session from site-{}'s border {} to {} {}", site, ends.first, ends.second, why));
}

}  // namespace perch::lab
