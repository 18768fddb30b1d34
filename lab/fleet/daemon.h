#pragma once

#include <mutex>

#include "lab/fleet/cores.h"
#include "lab/fleet/keys.h"
#include "lab/fleet/process.h"
#include "lab/port/card.h"

namespace perch::lab {

// What all the daemons of one machine have in common.
struct Machine {
  const Workspace& workspace;
  Cores cores;
  std::filesystem::path logs;
  std::filesystem::path data;         // config files and the controllers' disks
  bool separate_controllers = false;  // each in a network namespace of its own
  FleetKeys keys;
  Duration linger{};  // zero leaves the nodes their default, and the peers none
};

// One node of the fleet, through all the processes that play it in turn. Faults may overlap: it runs when
// it has been released as often as it was killed, and resumed as often as it was paused.
class Daemon {
 public:
  Daemon(NodeName name, const Layout& layout, const Machine& machine);

  // Gives an I/O node a network of its own, behind a card that must outlive it. Before switch_on().
  Result<std::unique_ptr<Card>> fit_card(std::vector<uint32_t> shards_of_lanes);

  // Before this, faults are only counted.
  Result<> switch_on();
  void switch_off();

  void kill();
  Result<> release(Disk disk);

  // These three may be called at any time by any thread, and the others only in turn.
  void pause();
  void resume();
  std::optional<Turns> turns();

  // Keeps a controller's disk as it is now, for release(Disk::old).
  Result<> keep_disk();

  // Nothing, unless the process has ended by itself since the last call.
  std::optional<std::string> find_crash();

  // CPU time and the peak are over all its processes. The first includes its card's.
  const Usage& measure();

  [[nodiscard]] NodeName name() const { return name_; }
  [[nodiscard]] std::filesystem::path log() const;

 private:
  [[nodiscard]] std::filesystem::path file(const std::filesystem::path& folder,
                                           std::string_view ending) const;
  [[nodiscard]] std::string node_file() const;
  [[nodiscard]] std::string write_keys() const;
  Result<> start();
  void set_process(std::unique_ptr<Process> process);
  Result<> replace_disk(Disk disk);

  NodeName name_;
  const Layout& layout_;
  const Machine& machine_;
  runtime::Descriptor network_;
  Card* card_ = nullptr;
  Duration card_cpu_at_start_{};
  bool on_ = false;
  bool alive_ = false;
  int kills_ = 0;
  Usage usage_;
  Usage earlier_;

  std::mutex signal_mutex_;  // for pausing, and for replacing the process
  std::unique_ptr<Process> process_;
  int pauses_ = 0;
};

}  // namespace perch::lab
