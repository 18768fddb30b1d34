#pragma once

// The subcommands of perch-lab. Each returns its exit code.

#include <filesystem>

#include "lab/scenario/scenario.h"

namespace perch::lab {

inline constexpr int kHeld = 0;
inline constexpr int kBroken = 1;  // a promise or an expectation; or the lab could not do its work
inline constexpr int kBadInput = 2;

struct Options {
  std::filesystem::path report;
  std::filesystem::path logs;  // by default a temporary folder, which is kept only if the run fails
  uint32_t shards = 0;         // zero is as many as are needed
  uint32_t sample = 16;        // customers that are probed from start to end
  bool pin = true;
  bool insecure = false;
  uint32_t linger_us = 0;
};

// For a run across machines.
struct NodeOptions {
  std::vector<std::string> addresses;  // of all machines, in order; names are looked up
  uint32_t index = 0;
  std::filesystem::path out;      // for this machine's record and logs
  std::filesystem::path data;     // for a controller's disk
  std::filesystem::path context;  // of a fleet that somebody else runs
};

int run(const Scenario& scenario, const Options& options);
int up(Scenario scenario, const Options& options);
int down(const std::string& which);
int node(const Scenario& scenario, const Options& options, const NodeOptions& node_options);
int report(Scenario scenario, const Options& options, const std::vector<std::filesystem::path>& folders,
           const std::filesystem::path& faults);

}  // namespace perch::lab
