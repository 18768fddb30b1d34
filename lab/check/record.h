#pragma once

// What the simulated peers saw from time 0 on. Plain data that merges over shards and machines and can be
// saved with base/archive.h. Every `Duration` that names a moment counts from time 0.

#include <map>
#include <string>

#include "lab/check/histogram.h"
#include "lab/model/config.h"
#include "lab/model/plan.h"

namespace perch::lab {

// By where a packet enters: at a customer router, or from the backbone.
enum class Direction : uint8_t { up, down };

// Named as the report's keys. A packet counts in the window in which it was sent.
struct Figures {
  uint64_t packets_sent = 0;  // probes and load, without those counted apart
  uint64_t packets_lost = 0;  // not at the right exit, intact, within two seconds
  uint64_t packets_duplicated = 0;
  uint64_t packets_reordered = 0;
  uint64_t packets_misdelivered = 0;
  uint64_t packets_corrupted = 0;  // these are lost too, as are the next two kinds
  uint64_t packets_late = 0;
  uint64_t packets_detoured = 0;  // followed a covering route while their sandbox was relearning its table
  uint64_t packets_apart = 0;     // to a prefix that was changing, or of a customer that was flooding
  uint64_t packets_apart_lost = 0;
  uint64_t load_offered = 0;  // without probes and floods, with those counted apart
  uint64_t load_delivered = 0;
  uint64_t flood_sent = 0;
  uint64_t crossing_sent = 0;  // over the backbone to this customer; counted when its site learns of them
  uint64_t crossing_arrived = 0;
  Duration worst_gap{};
  Duration worst_stall{};
  Duration excess_stall{};  // the most that a stall lasted beyond the bare relay's
  Histogram delay;
  Histogram probe_interval;

  uint64_t routes_churned = 0;
  Histogram route_delay;
  uint64_t session_resets = 0;
  uint64_t backbone_updates = 0;
  uint64_t backbone_withdrawals = 0;
  uint64_t customer_updates = 0;
  std::map<uint32_t, uint64_t> backbone_updates_by_second;
  uint64_t mesh_expiries = 0;
  uint64_t mesh_withdrawals = 0;
  uint64_t wrong_routes = 0;
  uint64_t stale_accepted = 0;
  uint64_t late_frames = 0;
  Duration longest_stale{};

  uint64_t config_acked = 0;
  uint64_t config_lost = 0;
  Duration config_delay_max{};  // from the acknowledgement

  void merge(const Figures& other);
  [[nodiscard]] uint64_t backbone_peak_per_s() const;
};

inline constexpr std::array kHistograms{&Figures::delay, &Figures::probe_interval, &Figures::route_delay};

// Lost packets of one customer, by the times they were sent. Losses under 5 ms apart share a run.
struct LossRun {
  CustomerIndex customer = 0;
  Direction direction = Direction::up;
  Duration first{};
  Duration last{};
  uint64_t packets = 0;
};

// From a customer's first session reset until all its sessions were up and their tables whole again.
struct Outage {
  CustomerIndex customer = 0;
  Duration from{};
  std::optional<Duration> until;  // nothing if it never ended
};

// An acknowledged change of which nothing was seen before the next one to its customer replaced it.
struct CoveredChange {
  CustomerIndex customer = 0;
  ConfigVersion version = 0;
  Duration acknowledged{};
  Duration replaced{};
};

// A change that is replaced sooner may rightly be skipped.
inline constexpr Duration kLongestConfigDelay = 5s;

// Evidence for the counters. Only the first few of each kind are kept for each customer, but for resets,
// which are kept up to one for each of its sessions and second.
struct Incident {
  enum class Kind : uint8_t {
    misdelivered,
    duplicated,
    corrupted,
    session_reset,
    unexplained_update,
    wrong_route,
    stale_accepted,
    late_frame,
    config_lost,
  };

  Kind kind{};
  CustomerIndex customer = 0;
  Duration at{};
  std::string evidence;
  std::optional<PeerIndex> peer;  // of a session that was reset
};

std::string_view to_string(Incident::Kind kind);

// The lab's own shortcomings, which must be neither hidden nor blamed on Perch.
struct LabFaults {
  uint64_t receive_drops = 0;  // datagrams that found no room in its sockets
  uint64_t send_drops = 0;
  uint64_t load_skipped = 0;    // packets that it fell too far behind to send
  Duration worst_lateness{};    // the longest that a shard was away from its sockets
  uint64_t records_pooled = 0;  // see abridge.h
  Duration abridged_to{};       // the resolution of the evidence, if a record had to be shortened

  void merge(const LabFaults& other);
};

struct Record {
  std::map<CustomerIndex, Figures> customers;  // for the whole run
  std::vector<Figures> windows;                // for all customers; the first begins at time 0
  std::map<std::pair<uint32_t, uint32_t>, Figures> site_windows;  // by window and site, if there are several
  Figures flooding;  // what befell customers while they flooded, and is in neither
  std::vector<LossRun> losses;
  std::vector<LossRun> gaps;  // long stretches in which all was lost; their packets are not counted
  std::vector<Outage> outages;
  std::vector<CoveredChange> skipped_changes;
  std::vector<Incident> incidents;
  std::map<Duration, uint64_t> late_frames;  // of all customers, by when they came
  LabFaults lab;
  Duration load_time{};  // for how long load was offered

  void merge(const Record& other);
  [[nodiscard]] Figures total() const;
};

}  // namespace perch::lab
