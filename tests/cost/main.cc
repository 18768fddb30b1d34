// A fuzzer for cost. Each seed plays a hostile customer against a whole sandbox, or a large backbone against
// a border, and fails if one step of a host takes too long, if the sandbox passes its memory limit, or if it
// counts its memory wrongly.

#include <map>
#include <random>

#include <CLI/CLI.hpp>

#include "actions.h"
#include "borders.h"
#include "largest.h"
#include "rig.h"

// As in perchd, where another thread gives pages back to the system.
extern "C" const char* const malloc_conf =
    "background_thread:true,narenas:1,dirty_decay_ms:2000,muzzy_decay_ms:0,slab_sizes:1-256:1";

namespace perch::cost_fuzz {
namespace {

// A step is over its bound only if it is so in each of this many runs.
constexpr int kRuns = 6;

struct Options {
  std::vector<uint64_t> seeds;
  double seconds = 0;
  double slower = 1;
  bool largest = false;
  bool borders = false;
  bool verbose = false;
};

using Story = std::function<void(Stopwatch& watch, bool verbose)>;

void play_customer(uint64_t seed, Stopwatch& watch, bool verbose) { play(seed, watch, verbose); }

double in_ms(Duration duration) { return to_seconds(duration) * 1e3; }

class Fuzzer {
 public:
  explicit Fuzzer(Options options) : options_(std::move(options)) {}

  int run() {
    for (const uint64_t seed : options_.seeds) try_seed(seed);
    if (options_.largest && options_.borders) try_story("the largest border", play_largest_border);
    for (const Largest& each :
         options_.largest && !options_.borders ? largest_configs() : std::vector<Largest>())
      try_story(each.name, [&](Stopwatch& watch, bool /*verbose*/) { play(each, watch); });
    const auto end = std::chrono::steady_clock::now() + std::chrono::duration<double>(options_.seconds);
    for (std::random_device random; std::chrono::steady_clock::now() < end;) try_seed(random());
    for (const auto& [kind, took] : longest_) fmt::print("longest {}: {:.1f} ms\n", kind, in_ms(took));
    fmt::print("Done: {} seeds, {} steps, {} failed\n", seeds_, steps_, failures_);
    return failures_ == 0 && seeds_ > 0 ? 0 : 1;
  }

 private:
  void try_seed(uint64_t seed) {
    try_story(fmt::format("seed {}", seed),
              std::bind_front(options_.borders ? play_border : play_customer, seed));
  }

  void try_story(const std::string& name, const Story& story) {
    ++seeds_;
    fmt::print(stderr, "# {}\n", name);  // in case of a crash
    const std::vector<std::string> faults = faults_of(story);
    for (const std::string& fault : faults) fmt::print("{} FAILED: {}\n", name, fault);
    std::fflush(stdout);
    failures_ += faults.empty() ? 0 : 1;
  }

  std::vector<std::string> faults_of(const Story& story) {
    std::vector<std::string> faults;
    Stopwatch watch;
    if (auto violation = try_to_play(story, watch, options_.verbose)) faults.push_back(*violation);
    for (int runs = 1;
         runs < kRuns && std::ranges::any_of(watch.steps(), std::bind_front(&Fuzzer::is_over, this));
         ++runs) {
      Stopwatch again;
      try_to_play(story, again, false);
      if (!watch.keep_shortest(again)) return {"two runs took different steps"};
    }
    steps_ += watch.steps().size();
    for (const auto& [name, index] : watch.longest_of_each_kind()) {
      const Stopwatch::Step& step = watch.steps()[index];
      longest_[name] = std::max(longest_[name], step.took);
      if (!is_over(step)) continue;
      faults.push_back(fmt::format("step {} ({}) took {:.1f} ms, and may take {:.0f}", index, name,
                                   in_ms(step.took), in_ms(step.kind.bound)));
    }
    return faults;
  }

  static std::optional<std::string> try_to_play(const Story& story, Stopwatch& watch, bool verbose) {
    try {
      story(watch, verbose);
      return std::nullopt;
    } catch (const Violation& violation) {
      return violation.what();
    }
  }

  [[nodiscard]] bool is_over(const Stopwatch::Step& step) const {
    return in_ms(step.took) > in_ms(step.kind.bound) * options_.slower;
  }

  Options options_;
  std::map<std::string_view, Duration> longest_;
  size_t seeds_ = 0;
  size_t steps_ = 0;
  size_t failures_ = 0;
};

}  // namespace
}  // namespace perch::cost_fuzz

int main(int argc, char** argv) {
  perch::cost_fuzz::Options options;
  CLI::App app("Looks for inputs that cost a host too much time or memory.");
  app.add_option("seeds", options.seeds, "Seeds to play");
  app.add_option("--seconds", options.seconds, "Then play random seeds for this long");
  app.add_option("--slower", options.slower, "Multiply the bounds on time by this");
  app.add_flag("--largest", options.largest, "Also play the largest configs that docs/config.md allows");
  app.add_flag("--borders", options.borders, "Play borders in place of customers");
  app.add_flag("--verbose", options.verbose, "Say what each seed does");
  CLI11_PARSE(app, argc, argv);
  return perch::cost_fuzz::Fuzzer(std::move(options)).run();
}
