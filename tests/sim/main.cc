// perch-sim FIRST COUNT runs that many seeds and prints a line for each. With no COUNT it tells one seed's
// story.

#include <iostream>

#include <CLI/CLI.hpp>
#include <spdlog/spdlog.h>

#include "claims.h"
#include "lab/scenario/parse.h"
#include "lasting.h"
#include "play.h"
#include "variant.h"

namespace perch::sim {
namespace {

Outcome play_file(const std::string& file, const Hardware& hardware, Duration interrupt_after,
                  uint64_t seed) {
  Result<lab::Scenario> scenario = lab::load_scenario(file);
  if (!scenario) return {.violations = {scenario.error().message}};
  scenario->seed = seed;
  const Result<lab::Report> report = play(chosen_variant().applied_to(*scenario), hardware, interrupt_after);
  if (!report) return {.violations = {report.error().message}};
  spdlog::info("{}", report->dump());
  return {.violations = violations_of(*report),
          .digest = std::hash<std::string>{}(report->dump()),
          .packets = report->value("packets_sent", uint64_t{}),
          .resets = report->value("session_resets", uint64_t{})};
}

}  // namespace
}  // namespace perch::sim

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
  app.add_option("--forwarding", chosen_variant().forwarding, "Who forwards at every site")
      ->check(CLI::IsMember({"gate", "host"}));
  app.add_option("--backbone", chosen_variant().backbone, "With whom the sandboxes peer")
      ->check(CLI::IsMember({"direct", "borders", "asbrs"}));
  app.add_option("--border-pairs", chosen_variant().border_pairs, "Of each site that has borders")
      ->check(CLI::Range(1U, perch::lab::kMaxBorderPairs));
  app.add_flag("--plain", chosen_variant().is_plain, "Switches send plain VXLAN, which kernels forward");
  app.add_flag("--two-builds", chosen_variant().has_two_builds, "Hosts run two builds whose BGP differs");
  std::string file;
  Hardware hardware;
  auto* scenario =
      app.add_option("--scenario", file, "Play this file of perch-lab, on nodes that take CPU time")
          ->excludes("--ordeal");
  app.add_flag("--one-core", hardware.one_core, "All its nodes and peers share one core")->needs(scenario);
  app.add_option("--slowdown", hardware.slowdown, "Its cores are so many times slower")
      ->needs(scenario)
      ->check(CLI::Range(0.1, 1000.0));
  double interrupt_s = 3600;
  app.add_option("--interrupt-s", interrupt_s, "Interrupt it after so much virtual time")
      ->needs(scenario)
      ->check(CLI::Range(0.0, 1e6));
  CLI11_PARSE(app, argc, argv);
  if (file.empty() && chosen_variant().backbone.empty()) chosen_variant().backbone = "borders";
  if (!file.empty()) {
    chosen = std::filesystem::path(file).stem();
    by_name[chosen] = std::bind_front(play_file, file, hardware, perch::from_seconds(interrupt_s));
  }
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
