#include "evpn/peer.h"

#include "bgp/update_writer.h"

namespace perch::evpn {
namespace {

constexpr bgp::AfiSafiSet kFamilies{bgp::AfiSafi::evpn};
constexpr uint16_t kBufferKb = 128;
constexpr size_t kBytesPerPoll = 16 << 10;  // packets wait meanwhile

// A gate forwards on when a session is lost, so a leaf may keep its routes while its customers move away.
constexpr uint16_t kRestartS = 30;

}  // namespace

Peer::Peer(Time now, Local& local, const config::EvpnPeer& config)
    : local_(local),
      config_(config),
      session_({.local = IpAddress::from(local.vtep),
                .remote = IpAddress::from(config.address),
                .mss = TcpSplice::kMss,
                .hold_s = local.config.hold_s,
                .local_asn = local.config.asn,
                .remote_asn = config.asn,
                .router_id = local.vtep,
                .buffer_kb = kBufferKb,
                .families = kFamilies}),
      splice_(local.network, config.address, config.md5_password) {
  session_.start(now);
}

bgp::Open Peer::offer() const {
  return {.asn = session_.settings().local_asn,
          .hold_s = local_.config.hold_s,
          .router_id = local_.vtep,
          .families = kFamilies,
          .four_byte_as = true,
          .route_refresh = true,
          .graceful_restart =
              bgp::GracefulRestart{.restart_s = kRestartS, .families = kFamilies, .forwarding = kFamilies}};
}

void Peer::on_established(const bgp::Channel& /*channel*/) {
  announce_all();
  owes_end_of_rib_ = true;
}

std::optional<bgp::Notification> Peer::on_update(bgp::Channel& /*channel*/, Bytes body) {
  const auto update = decode_update(body);
  if (!update) return update.error();
  local_.on_update(config_.address, *update);
  return std::nullopt;
}

void Peer::on_down(const bgp::Channel& /*channel*/, bool /*graceful*/) {
  to_announce_.clear();
  to_withdraw_.clear();
  local_.on_down(config_.address);
}

void Peer::note_change(const Route& route) {
  if (session_.established() == nullptr) return;
  const bool exists = local_.routes.contains(route);
  (exists ? to_announce_ : to_withdraw_).insert(route);
  (exists ? to_withdraw_ : to_announce_).erase(route);
}

void Peer::announce_all() {
  // The second test keeps a flood of ROUTE-REFRESH messages cheap.
  if (session_.established() == nullptr || to_announce_.size() == local_.routes.size()) return;
  for (const auto& [route, sequence] : local_.routes) to_announce_.insert(to_announce_.end(), route);
}

void Peer::on_bytes(Time now, Bytes bytes) {
  splice_.on_bytes(bytes);
  exchange(now);
}

void Peer::on_closed(Time now) {
  splice_.on_closed(now);
  exchange(now);
}

void Peer::exchange(Time now) {
  splice_.exchange(session_, {.now = now, .listener = *this, .random = local_.random, .urgent = true});
}

Time Peer::poll(Time now) {
  if (can_send_updates()) send_updates(now, *session_.established());
  exchange(now);
  return can_send_updates() ? now : std::min(session_.next_deadline(), splice_.next_deadline());
}

bool Peer::can_send_updates() const {
  return (!to_announce_.empty() || !to_withdraw_.empty() || owes_end_of_rib_) &&
         session_.established() != nullptr && splice_.has_room();
}

void Peer::send_updates(Time now, bgp::Channel& channel) {
  Buffer out;
  while (out.size() < kBytesPerPoll && can_send_updates()) {
    if (!to_announce_.empty()) {
      encode_next_announcement(out, channel);
    } else if (!to_withdraw_.empty()) {
      encode_next_withdrawal(out);
    } else {
      bgp::encode_end_of_rib(out, bgp::AfiSafi::evpn);
      owes_end_of_rib_ = false;
    }
  }
  channel.write(now, out);
}

void Peer::encode_next_announcement(Buffer& out, const bgp::Channel& channel) {
  const Route first = *to_announce_.begin();
  const uint32_t sequence = local_.routes.at(first);
  std::vector<Route> routes;
  auto next = to_announce_.begin();
  while (next != to_announce_.end() && routes.size() < kMaxRoutesInUpdate && share_attributes(first, *next) &&
         local_.routes.at(*next) == sequence) {
    routes.push_back(*next);
    next = to_announce_.erase(next);
  }
  const Origin origin{local_.vtep, session_.settings().local_asn, config_.asn,
                      channel.received().four_byte_as, local_.config.route_targets};
  encode_announcement(out, origin, routes, sequence);
}

// From the back, so that a VNI's addresses go before its type 3 route.
void Peer::encode_next_withdrawal(Buffer& out) {
  std::vector<Route> routes;
  while (!to_withdraw_.empty() && routes.size() < kMaxRoutesInUpdate) {
    routes.push_back(*to_withdraw_.rbegin());
    to_withdraw_.erase(routes.back());
  }
  encode_withdrawal(out, local_.vtep, routes);
}

}  // namespace perch::evpn
