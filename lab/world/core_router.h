#pragma once

// One of the two routers on the core circuit of a site with borders, as one shard plays it. It is a gateway,
// which forwards the segments between sandboxes and borders, and a reflector outside the borders.
//
// Every shard answers for the gateway's address, so a border may hand any of them a segment. That shard
// passes it to the one that knows where the sandbox is.

#include "lab/speakers/backbone_reflector.h"
#include "lab/speakers/foreign_reflector.h"
#include "lab/world/site_links.h"
#include "wire/arp.h"

namespace perch::lab {

class CoreRouter {
 public:
  CoreRouter(ShardContext& context, const std::vector<Customer*>& customers, uint32_t site, uint32_t shard,
             PeerIndex number);

  // False unless the frame is from a border or for one. `sender` is null unless it is one of this shard's.
  bool on_frame(Time now, Endpoint from, const wire::EthernetFrame& frame, Customer* sender);

  // In the first shard that serves a site whose borders are joined to others.
  void join(SiteLinks& links) { links_ = &links; }

  BackboneReflector& reflector(uint32_t pair) { return reflectors_[pair]; }

 private:
  [[nodiscard]] std::optional<uint32_t> border_at(Ipv4Address address) const;
  SecondSession* second_session_with(uint32_t border);
  void learn(uint32_t border, Endpoint gate, const MacAddress& mac);
  const Link* link_with(Ipv4Address address, uint32_t border);
  bool on_arp(Endpoint from, const wire::EthernetFrame& frame);
  bool answer_labelled_ping(const wire::EthernetFrame& frame);
  bool answer_for_asbr(Endpoint from, const wire::Arp& arp);
  // From that border, or else from another sandbox. False unless it is for one of the site's.
  bool forward_to_sandbox(Time now, std::optional<uint32_t> border, const wire::IpPacket& packet);
  void forward_to_border(uint32_t border, const wire::IpPacket& packet);
  // False unless it is from another site's gateway or border, or for anybody in another site.
  bool forward_between_sites(Time now, Endpoint from, const wire::EthernetFrame& frame,
                             const wire::IpPacket& packet);

  ShardContext& context_;
  const std::vector<Customer*>& customers_;
  uint32_t site_;
  uint32_t shard_;
  PeerIndex number_;
  std::deque<BackboneReflector> reflectors_;  // by pair
  std::deque<ForeignReflector> foreign_;      // likewise, in the first shard that serves the site
  std::vector<Link> to_borders_;              // from the gateway's MAC
  SiteLinks* links_ = nullptr;
};

}  // namespace perch::lab
