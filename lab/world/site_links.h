#pragma once

// A site's ways to the sites that its borders are joined to. The first shard that serves a site forwards all
// that passes between them, and follows the sessions by the segments that come in. It also greets the other
// sites' first shards, and so knows by itself whether a cut explains a session's end.

#include "lab/speakers/peer.h"
#include "lab/speakers/tapped_stream.h"

namespace perch::lab {

class SiteLinks final : public Scheduled {
 public:
  static constexpr wire::Protocol kGreeting{253};  // RFC 3692

  // A reset is counted for `spokesman`.
  SiteLinks(ShardContext& context, uint32_t site, Customer& spokesman);

  // To the gateway of that number, as one shard of a site plays it.
  static Link link_to(ShardContext& context, uint32_t from_site, uint32_t to_site, uint32_t shard,
                      PeerIndex gateway);

  void on_greeting(Time now, const wire::IpPacket& packet);
  void on_segment(Time now, const wire::IpPacket& packet);  // from a far border to one of ours

  size_t poll(Time now) override;
  [[nodiscard]] Time next_deadline() const override { return greet_at_; }

 private:
  struct Way {
    Time heard_at = Time::min();
    Time worked_at = Time::min();  // both ways
    Time cut_until = Time::min();  // the last time
  };
  struct Connection {
    TappedStream stream;
    bool is_established = false;
    Time spoke_at{};
  };
  using Ends = std::pair<Ipv4Address, Ipv4Address>;  // the far one first
  using Ports = std::pair<uint16_t, uint16_t>;

  void on_ended(Time now, Ends ends, const Connection& connection, std::string_view why);
  [[nodiscard]] Duration silence() const { return hold_time_ / 3; }

  ShardContext& context_;
  uint32_t site_;
  Customer& spokesman_;
  Duration hold_time_;
  std::vector<Way> ways_;  // by site
  std::map<Ends, std::map<Ports, Connection>> connections_;
  Time greet_at_{};
  PeerIndex turn_ = 0;
};

}  // namespace perch::lab
