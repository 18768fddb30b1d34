#pragma once

// Router advertisements (RFC 4861, 6.2) on the circuits whose config asks for them. A circuit with IPv6 that
// is new or has changed also gets reports of our multicast groups, as the next query may be minutes away.

#include "base/random.h"
#include "base/time.h"
#include "forwarding/interfaces.h"
#include "wire/router_discovery.h"

namespace perch::forwarding {

class RouterAdvertiser {
 public:
  // Where something has changed, hosts are told at once, also of what is gone. At a restart, pass the same
  // twice.
  void configure(Time now, const Interfaces& before, const Interfaces& after);
  // Tells the hosts that we are their router no longer.
  void shut_down(Time now);

  void on_solicitation(Time now, const Interface& in, const wire::Hop& back, const IpAddress& host,
                       wire::FrameSink& out);
  void poll(Time now, const Interfaces& interfaces, wire::FrameSink& out, Random& random);
  [[nodiscard]] Time next_deadline() const { return due_at_; }
  [[nodiscard]] size_t memory_bytes() const { return allocated_size_of(links_); }

  template <class Archive>
  void fields(Archive& a) {
    a(links_, due_at_);
  }

 private:
  struct Link {
    Vni circuit{};
    std::optional<IpAddress> source;  // none unless the circuit advertises
    Time due_at{};
    Time sent_at{};          // the last multicast
    uint8_t quick_ones = 0;  // still to send since the last change; they carry those below
    std::optional<IpAddress> former_source;
    std::vector<Prefix> former_prefixes;
    std::vector<IpAddress> former_dns_servers;
  };

  Link* find(Vni circuit);
  void note_change(Time now, Link& link, const std::optional<IpAddress>& source);
  static void multicast(const Link& link, const Interface& on, const MacAddress& mac, wire::FrameSink& out);

  std::vector<Link> links_;  // by circuit
  Time due_at_ = kNever;     // no later than any link's
};

}  // namespace perch::forwarding
