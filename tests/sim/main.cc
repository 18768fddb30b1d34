// perch-sim FIRST COUNT runs that many seeds and prints a line for each. With no COUNT it tells one seed's
// story.

#include <iostream>

#include <CLI/CLI.hpp>
#include <spdlog/spdlog.h>

#include "claims.h"
#include "lasting.h"

int main(int argc, char** argv) {
  using namespace perch::sim;
  CLI::App app{"Runs whole sites in virtual time. scripts/simulate runs it on every core."};
  uint64_t first = 1;
  uint64_t count = 0;
  app.add_option("first", first, "The first seed")->required();
  app.add_option("count", count, "How many seeds; with none, one is run with its log");
  std::map<std::string, std::function<Outcome(uint64_t)>> by_name;
  for (const Ordeal& ordeal : ordeals())
    by_name.emplace(ordeal.name, [&ordeal](uint64_t seed) { return simulate(seed, ordeal); });
  for (const LastingOrdeal& ordeal : lasting_ordeals()) by_name.emplace(ordeal.name, ordeal.simulate);
  by_name.emplace("claims",
                  [](uint64_t seed) { return Outcome{.violations = test_a_claim(seed).violations}; });
  std::string chosen;
  app.add_option("--ordeal", chosen, "Give every seed this one")->check(CLI::IsMember(by_name));
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(count == 0 ? spdlog::level::info : spdlog::level::off);

  bool passed = true;
  for (uint64_t seed = first; seed < first + std::max<uint64_t>(count, 1); ++seed) {
    const std::string ordeal = chosen.empty() ? std::string(draw_ordeal(seed).name) : chosen;
    const Outcome outcome = by_name.at(ordeal)(seed);
    passed = passed && outcome.violations.empty();
    std::cout << fmt::format("{} seed={} ordeal={} terms={} packets={} resets={} digest={:016x} {}",
                             outcome.violations.empty() ? "ok" : "FAILED", seed, ordeal, outcome.terms,
                             outcome.packets, outcome.resets, outcome.digest,
                             fmt::join(outcome.violations, "; "))
              << std::endl;
  }
  return passed ? 0 : 1;
}
