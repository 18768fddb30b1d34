#pragma once

#include <deque>
#include <mutex>
#include <thread>

#include "lab/fleet/daemon.h"
#include "lab/fleet/firewall.h"
#include "lab/fleet/throttle.h"
#include "lab/operator/clock.h"
#include "lab/operator/cue.h"
#include "lab/part/part_record.h"
#include "lab/world/world.h"

namespace perch::lab {

// One machine's share of a run: its daemons, its shards of the peers, and its firewall. On one machine that
// is everything, and the operator gives it the cues directly.
class Part : public Stage {
 public:
  static Result<std::unique_ptr<Part>> open(const Plan& plan, const Layout& layout, const Machine& machine,
                                            uint32_t number);
  ~Part() override;

  // Starts the daemons. A part that has been restarted is first given the cues that it missed.
  Result<> switch_on();

  void give(const Cue& cue, Time at) override;
  Pulse pulse() override;

  [[nodiscard]] PartRecord record();

 private:
  Part(const Plan& plan, const Layout& layout, const Machine& machine, uint32_t number);

  void follow(cue::Phase phase, Time at);
  void follow(const cue::StepBegan& cue, Time at);
  void follow(const cue::StepEnded& cue, Time at);
  void follow(const cue::Drained& cue, Time at);
  void follow(const cue::Probed& cue, Time at);
  void follow(const cue::Provisioned& cue, Time at);
  void follow(const cue::ConfigChanged& cue, Time at);

  void for_daemons(const Nodes& nodes, const std::function<void(Daemon&)>& work);
  void set_paused(const Nodes& nodes, bool paused);
  std::vector<Throttle::Subject> subjects_of(const Nodes& nodes);
  void stop_peers(const Nodes& nodes, Running how, int change);
  void flood(uint32_t step);
  void tell_cards_of_faults();
  void mark_usage();
  void watch(const std::stop_token& stop);
  void note(const Result<>& result);

  const Plan& plan_;
  Cards cards_;
  std::unique_ptr<World> world_;
  Clock clock_;

  std::mutex peer_faults_mutex_;
  std::map<std::pair<NodeName, Running>, int> peer_faults_;

  std::mutex mutex_;  // for all below
  std::deque<Daemon> daemons_;
  Firewall firewall_;
  std::map<uint32_t, std::vector<Nodes>> steps_in_force_;
  std::map<uint32_t, Throttle> throttles_;  // by step
  PartRecord record_;

  std::jthread watcher_;
};

}  // namespace perch::lab
