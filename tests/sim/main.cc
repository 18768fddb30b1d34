// perch-sim FIRST COUNT runs that many seeds and prints a line for each. With no COUNT it tells one seed's
// story.

#include <iostream>

#include <CLI/CLI.hpp>
#include <spdlog/spdlog.h>

#include "simulation.h"

int main(int argc, char** argv) {
  using namespace perch::sim;
  CLI::App app{"Runs whole sites in virtual time. scripts/simulate runs it on every core."};
  uint64_t first = 1;
  uint64_t count = 0;
  app.add_option("first", first, "The first seed")->required();
  app.add_option("count", count, "How many seeds; with none, one is run with its log");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(count == 0 ? spdlog::level::info : spdlog::level::off);

  bool passed = true;
  for (uint64_t seed = first; seed < first + std::max<uint64_t>(count, 1); ++seed) {
    const Outcome outcome = simulate(seed);
    passed = passed && outcome.violations.empty();
    std::cout << fmt::format("{} seed={} ordeal={} terms={} packets={} resets={} digest={:016x} {}",
                             outcome.violations.empty() ? "ok" : "FAILED", seed, to_string(outcome.ordeal),
                             outcome.terms, outcome.packets, outcome.resets, outcome.digest,
                             fmt::join(outcome.violations, "; "))
              << std::endl;
  }
  return passed ? 0 : 1;
}
