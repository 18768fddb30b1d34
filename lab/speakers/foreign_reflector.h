#pragma once

// A reflector with the VPNs of the rest of the backbone, which nobody in the site imports. Like BIRD and FRR
// it has no RT constraint, so its border is sent them all, and keeps them. It is sent none of the site's
// routes.

#include "lab/speakers/backbone_reflector.h"

namespace perch::lab {

class ForeignReflector final : public Scheduled, SessionUser {
 public:
  // What befalls its session is counted as for `beside`, which peers with the same border.
  ForeignReflector(ShardContext& context, uint32_t site, PeerIndex number, const BackboneReflector& beside);

  void on_packet(Time now, const wire::IpPacket& packet);

  size_t poll(Time now) override;
  [[nodiscard]] Time next_deadline() const override;

  Link& link() { return link_; }

 private:
  [[nodiscard]] Open offer() const override;
  [[nodiscard]] Result<> check(const Open& /*theirs*/) const override { return Ok{}; }
  void on_up(Time /*now*/) override { next_rd_ = 0; }
  Result<> on_update(Time now, Update& update) override;
  void on_route_refresh() override { next_rd_ = 0; }
  void on_silence_ended(Time /*since*/, Time /*now*/) override {}
  void on_hold_expired() override;
  void on_caller_refused(Time /*now*/) override {}
  void on_down(Time now, Ending ending, std::string_view why) override;

  [[nodiscard]] bool can_write() const;
  size_t write();

  ShardContext& context_;
  const BackboneReflector& beside_;
  PeerIndex number_;
  Ipv4Address address_;
  Random random_;
  Link link_;
  Session session_;
  std::optional<uint32_t> next_rd_;  // while it sends its table
};

}  // namespace perch::lab
