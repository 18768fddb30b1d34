#pragma once

// Follows the cues of the lab's operator on a simulated site, as lab/part/part.h does on processes.

#include "lab/fleet/layout.h"
#include "lab/operator/cue.h"
#include "lab/part/part_record.h"
#include "lab_peers.h"

namespace perch::sim {

class LabPart final : public lab::Stage {
 public:
  LabPart(Timeline& timeline, Underlay& underlay, Site& site, LabPeers& peers, const lab::Plan& plan,
          const lab::Layout& layout);

  void give(const lab::Cue& cue, Time at) override;
  lab::Pulse pulse() override { return {.peers = peers_.progress()}; }

  [[nodiscard]] const lab::PartRecord& record() const { return record_; }

 private:
  void enter(lab::cue::Phase phase, Time at);
  void begin_step(const lab::cue::StepBegan& cue, Time at);
  void end_step(uint32_t step);
  void set_in_force(uint32_t step, bool in_force);
  void set_killed(const lab::Nodes& nodes, bool killed);
  void set_paused(const lab::Nodes& nodes, bool paused);
  void set_stopped(const lab::Nodes& nodes, bool stopped);
  void throttle(uint32_t step, Duration stopped_for);
  void set_cut(const std::vector<lab::Nodes>& sides, const lab::step::Partition& how, bool cut);
  void mark_usage();
  [[nodiscard]] std::vector<Ipv4Address> addresses_of(const lab::Nodes& nodes) const;
  [[nodiscard]] Machine& machine(lab::NodeName node) const { return *site_.at(layout_.address_of(node)); }

  Timeline& timeline_;
  Underlay& underlay_;
  Site& site_;
  LabPeers& peers_;
  const lab::Plan& plan_;
  const lab::Layout& layout_;
  std::map<uint32_t, std::vector<lab::Nodes>> sides_;  // of the steps that are in force
  lab::PartRecord record_;
};

}  // namespace perch::sim
