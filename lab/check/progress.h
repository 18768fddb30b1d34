#pragma once

#include <string>

#include "lab/model/plan.h"

namespace perch::lab {

// Of a node that the lab plays.
enum class Running : uint8_t { yes, paused, killed };

// How far the peers are from where they should be, at one moment.
struct Progress {
  uint64_t sessions = 0;
  uint64_t established = 0;
  uint64_t routes = 0;          // in the tables of the customers that are present, each prefix once
  uint64_t routes_awaited = 0;  // differences between what the peers hold and what they should
  uint64_t packets_in_flight = 0;
  uint64_t configs_awaited = 0;  // acknowledged, and not seen in effect

  // With a session down or a table that is not yet whole. Churn under way does not count.
  std::vector<CustomerIndex> unconverged;
  std::string example;  // what one of those is waiting for

  // Ever. A hold timer may be either end's, and that of a session which was still opening.
  uint64_t sessions_lost = 0;
  uint64_t hold_expiries = 0;

  // Since time 0, for a display. A loss is known two seconds after the packet was sent.
  uint64_t packets_sent = 0;
  uint64_t packets_lost = 0;
  uint64_t session_resets = 0;

  [[nodiscard]] bool converged() const { return unconverged.empty(); }
  [[nodiscard]] bool quiet() const {
    return converged() && routes_awaited == 0 && packets_in_flight == 0 && configs_awaited == 0;
  }

  void merge(const Progress& other);
};

}  // namespace perch::lab
