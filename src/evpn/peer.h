#pragma once

// One session of a VTEP's, and the routes that it has yet to send.

#include <functional>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "evpn/routes.h"
#include "evpn/tcp_splice.h"

namespace perch::evpn {

using LocalRoutes = absl::btree_map<Route, uint32_t>;  // with their mobility sequences

class Peer final : bgp::SessionListener {
 public:
  // What a VTEP's peers share.
  struct Local {
    runtime::Network& network;
    Ipv4Address vtep;
    Random random;
    std::function<void(Ipv4Address peer, const Update&)> on_update;
    std::function<void(Ipv4Address peer)> on_down;
    config::Evpn config;
    LocalRoutes routes;
  };

  Peer(Time now, Local& local, const config::EvpnPeer& config);

  // The route has been added to the local ones, changed or removed.
  void note_change(const Route& route);
  void announce_all();

  [[nodiscard]] runtime::StreamId stream() const { return splice_.stream(); }
  void on_bytes(Time now, Bytes bytes);
  void on_closed(Time now);

  // Returns when to call it again.
  Time poll(Time now);

  [[nodiscard]] const config::EvpnPeer& config() const { return config_; }
  [[nodiscard]] const bgp::Session& session() const { return session_; }

 private:
  [[nodiscard]] bgp::Open offer() const override;
  void on_established(const bgp::Channel& channel) override;
  std::optional<bgp::Notification> on_update(bgp::Channel& channel, Bytes body) override;
  void on_route_refresh(bgp::AfiSafi /*kind*/) override { announce_all(); }
  void on_down(const bgp::Channel& channel, bool graceful) override;

  void exchange(Time now);
  [[nodiscard]] bool can_send_updates() const;
  void send_updates(Time now, bgp::Channel& channel);
  void encode_next_announcement(Buffer& out, const bgp::Channel& channel);
  void encode_next_withdrawal(Buffer& out);

  Local& local_;
  config::EvpnPeer config_;
  bgp::Session session_;
  TcpSplice splice_;
  absl::btree_set<Route> to_announce_;
  absl::btree_set<Route> to_withdraw_;
  bool owes_end_of_rib_ = false;
};

}  // namespace perch::evpn
