// What a monitor tells its collector.

#include "bgp/monitor.h"
#include "bgp/render.h"
#include "bgp/update_writer.h"
#include "config/numbering.h"

namespace perch::bgp {
namespace {

constexpr uint16_t kFirstPeerInstance = 0x8000;
constexpr size_t kMaxQueuedBytes = 512 << 10;
constexpr Cost kWalkCost = 150 * kMicrosecond;

// Statistics are also how we find out that a collector has lost the connection without a word.
constexpr Duration kReportEvery = 30s;

const Peer* find(const Peers& peers, const PeerKey& key) {
  const auto found = std::ranges::lower_bound(peers, key, {}, &Peer::key);
  return found == peers.end() || found->key() != key ? nullptr : &*found;
}

void report_routes(Buffer& out, const bmp::PeerHeader& peer, const routing::Via& via,
                   const routing::Attributes* attributes, Family family, Bytes prefixes) {
  Buffer encoded;
  if (attributes != nullptr) encode_attributes(encoded, *attributes, /*four_byte_as=*/true);
  Buffer updates;
  UpdateWriter writer(updates, peer.instance ? unicast(family) : vpn(family), via.next_hop.address,
                      {via.rd, via.next_hop.label});
  if (encoded.empty()) {
    writer.withdraw(prefixes);
  } else {
    writer.announce_at_any_length(encoded, prefixes);
  }
  bmp::encode_route_monitoring(out, peer, updates);
}

void report_ends_of_rib(Buffer& out, const bmp::PeerHeader& peer, AfiSafiSet families) {
  Buffer updates;
  encode_ends_of_rib(updates, families);
  bmp::encode_route_monitoring(out, peer, updates);
}

// A collector tells peers apart by this and their address, which link-local peers may have in common.
std::optional<config::RouteDistinguisher> instance_of(const Peer& peer, const config::Identity& identity) {
  if (peer.is_reflector()) return std::nullopt;
  if (!peer.session().settings().names_circuit) return identity.rd;
  return config::rd_by_address(identity.address.value_or(Ipv4Address{}), kFirstPeerInstance + raw(peer.id()));
}

}  // namespace

bool Monitor::Watch::is_of(const Peer& peer) const {
  const Session& session = peer.session();
  return session.established() != nullptr && session.changed_at() == since && session.resets() == resets;
}

void Monitor::on_routes(const Peer& peer, const routing::Via& via, const routing::Attributes* attributes,
                        std::span<const Prefix> prefixes) {
  const auto watch = std::ranges::lower_bound(watches_, peer.key(), {}, &Watch::key);
  if (watch == watches_.end() || watch->key != peer.key() || !watch->is_of(peer)) return;
  Buffer packed;
  Appender packer(packed);
  for (const Prefix& prefix : prefixes) {
    if (!watch->walking || routing::PathPosition{prefix, peer.id(), via.rd} < walk_)
      routing::pack(packer, prefix);
  }
  if (packed.empty()) return;
  Buffer messages;
  if (tcp_.unacknowledged() < kMaxQueuedBytes) {
    report_routes(messages, watch->header, via, attributes, prefixes.front().family(), packed);
  } else {
    bmp::encode_peer_down(messages, watch->header, nullptr);
    watches_.erase(watch);
    ++overruns_;
    unfinished_ = true;
  }
  tcp_.write(messages);
}

void Monitor::start_afresh(const Peer& peer) {
  const auto watch = std::ranges::find(watches_, peer.key(), &Watch::key);
  if (watch == watches_.end() || !watch->is_of(peer)) return;
  Buffer message;
  bmp::encode_peer_down(message, watch->header, nullptr);
  tcp_.write(message);
  watches_.erase(watch);
  unfinished_ = true;
}

void Monitor::work(Time now, const config::Router& config, const Peers& peers, const routing::Table& table) {
  unfinished_ = !has_room();
  if (unfinished_) return;
  Buffer messages;
  if (!std::exchange(greeted_, true)) {
    bmp::encode_initiation(messages, config.customer.name, "Perch sandbox at site " + config.site.name);
    ++connections_;
    report_at_ = now + kReportEvery;
  }
  report_endings(messages, peers);
  if (walk_) walk(messages, peers, table);
  report_beginnings(messages, config, peers, table);
  report_figures(messages, now, peers, table);
  tcp_.write(messages);
}

void Monitor::report_endings(Buffer& out, const Peers& peers) {
  std::erase_if(watches_, [&](const Watch& watch) {
    const Peer* peer = find(peers, watch.key);
    if (peer != nullptr && watch.is_of(*peer)) return false;
    bmp::encode_peer_down(out, watch.header, peer != nullptr ? peer->session().last_ending() : nullptr);
    return true;
  });
  if (std::ranges::none_of(watches_, &Watch::walking)) walk_.reset();
}

// All that have routes already share one walk, so one that comes in the middle of a walk waits for the next.
void Monitor::report_beginnings(Buffer& out, const config::Router& config, const Peers& peers,
                                const routing::Table& table) {
  const bool mid_walk = walk_.has_value();
  for (const Peer& peer : peers) {
    const Session& session = peer.session();
    const Channel* channel = session.established();
    const auto place = std::ranges::lower_bound(watches_, peer.key(), {}, &Watch::key);
    if (channel == nullptr || (place != watches_.end() && place->key == peer.key())) continue;
    const bool has_routes = peer.fresh_routes(table) != 0;
    if (has_routes && mid_walk) continue;
    const bmp::PeerHeader header{instance_of(peer, config.customer.identity), peer.key().address,
                                 channel->received().asn, channel->received().router_id};
    bmp::encode_peer_up(out, header, *channel);
    watches_.insert(place, {peer.key(), session.changed_at(), session.resets(), header, has_routes});
    if (has_routes) walk_.emplace();
  }
}

// Stale routes are of an earlier session, for which the collector has had a Peer Down.
void Monitor::walk(Buffer& out, const Peers& peers, const routing::Table& table) {
  walk_ =
      table.visit_received(*walk_, kWalkCost, [&](const Prefix& prefix, const routing::ReceivedPath& path) {
        const auto watch = std::ranges::find_if(watches_, [&](const Watch& each) {
          return each.walking && each.key.address == path.peer && find(peers, each.key)->id() == path.peer_id;
        });
        // The table may not have come round to such a path yet.
        if (watch == watches_.end() ||
            table.discards(find(peers, watch->key)->id(), path.via, path.attributes))
          return true;
        report_routes(out, watch->header, path.via, &path.attributes, prefix.family(),
                      routing::packed({&prefix, 1}));
        return out.size() < tcp_.writable();
      });
  for (Watch& watch : watches_) watch.walking &= walk_.has_value();
}

void Monitor::report_figures(Buffer& out, Time now, const Peers& peers, const routing::Table& table) {
  const bool due = now >= report_at_;
  for (Watch& watch : watches_) {
    const Peer& peer = *find(peers, watch.key);
    if (watch.owes_end_of_rib && !watch.walking && !peer.awaits_end_of_rib()) {
      report_ends_of_rib(out, watch.header, peer.session().established()->families());
      watch.owes_end_of_rib = false;
    }
    if (due) bmp::encode_statistics(out, watch.header, peer.fresh_routes(table));
  }
  if (!due) return;
  report_at_ = now + kReportEvery;
  failures_ = 0;  // the connection has lasted
}

}  // namespace perch::bgp
