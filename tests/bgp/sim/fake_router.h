#pragma once

// A router at the other end of one session. It does the least that BGP asks, unless a test takes over.

#include <functional>
#include <map>

#include "bgp/open.h"
#include "bgp/speaker.h"
#include "bgp/update.h"
#include "routing/route.h"
#include "tcp/connection.h"
#include "wire_text.h"

namespace perch::bgp::testing {

// A segment, with its envelope as the speaker sees it.
struct Packet {
  Envelope envelope;
  Buffer bytes;

  bool operator==(const Packet& other) const { return bytes == other.bytes; }
};

struct Route {
  routing::Attributes attributes;
  IpAddress next_hop;
  VpnTag tag;
  bool stale = false;  // from an earlier session

  [[nodiscard]] std::string path() const { return routing::to_string(attributes.as_path); }
  bool operator==(const Route&) const = default;
};

class FakeRouter : private tcp::SegmentSink {
 public:
  FakeRouter(Envelope envelope, Open open) : envelope(envelope), open(std::move(open)) {}

  // --- How it behaves

  Envelope envelope;
  Open open;
  std::string md5_password;
  bool listens = true;
  bool resets_strangers = true;  // segments that are not of its one connection
  bool sends_open = true;
  bool sends_keepalives = true;  // once it is established
  bool reads = true;
  uint16_t minimum_hold_s = 0;
  size_t messages_per_poll = SIZE_MAX;           // that it reads
  bool remembers = true;                         // otherwise it only counts UPDATEs and announcements
  bool silent = false;                           // neither hears nor speaks
  std::function<bool(const Prefix&)> cares_for;  // if set, announcements of other prefixes are ignored

  void connect();
  void close();
  void change_password(const std::string& password) { tcp_.change_md5_key(md5_password = password); }
  void send(Bytes bytes) { tcp_.write(bytes); }
  [[nodiscard]] size_t unsent_bytes() const { return tcp_.unacknowledged(); }
  void notify(const Notification& notification);
  void announce(std::span<const Prefix> prefixes, const routing::Attributes& attributes);
  void announce(std::string_view text, const routing::Attributes& attributes) {
    announce(std::array{prefix(text)}, attributes);
  }
  void announce(std::string_view text) { announce(text, via_ases({open.asn})); }
  void withdraw(std::string_view text);
  void send_end_of_rib();

  // What its routes are sent with.
  routing::ByFamily<IpAddress> next_hops;
  VpnTag tag;

  // --- What it has seen

  bool established = false;
  int sessions = 0;
  Open received_open;
  std::vector<Notification> notifications;
  std::vector<Time> keepalives;
  std::vector<Buffer> updates;  // bodies
  std::vector<AfiSafi> refreshes;
  std::vector<AfiSafi> end_of_ribs;  // in this session
  std::map<Prefix, Route> routes;    // kept as stale from one session to the next, until End-of-RIB
  size_t announced = 0;
  size_t withdrawn = 0;  // by End-of-RIB too
  size_t redundant = 0;  // announcements and withdrawals that changed nothing

  [[nodiscard]] bool has(std::string_view text) const { return routes.contains(prefix(text)); }
  [[nodiscard]] const Route& route(std::string_view text) const { return routes.at(prefix(text)); }
  [[nodiscard]] bool has_end_of_rib(AfiSafi kind) const { return std::ranges::count(end_of_ribs, kind) != 0; }
  [[nodiscard]] std::string last_notification() const {
    return notifications.empty() ? "" : to_string(notifications.back());
  }

  // --- For the simulation

  void on_packet(Time now, const Packet& packet);
  void poll(Time now, std::vector<Packet>& out);
  [[nodiscard]] Time next_deadline() const;

 private:
  MutableBytes add_segment(const tcp::Tuple& tuple, size_t size) override;
  void begin(tcp::Connection connection);
  void read();
  void on_message(MessageType type, Bytes body);
  void on_update(Bytes body);
  [[nodiscard]] AfiSafi kind_of(Family family) const;
  [[nodiscard]] tcp::Settings settings() const { return {.md5_key = md5_password}; }

  tcp::Connection tcp_;
  std::vector<Packet> outbox_;
  Time now_{};
  Time next_keepalive_ = kNever;
  uint16_t next_port_ = 40'000;
  bool opened_ = false;
};

}  // namespace perch::bgp::testing
