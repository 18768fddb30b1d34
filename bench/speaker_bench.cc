// What a full table costs the speaker, its TCP and its routing table: in from one peer, out to 1 or to 28.
// Only their own CPU time counts, not that of the routers around them.

#include <numeric>

#include "base/random.h"
#include "runtime/system.h"
#include "sim.h"

namespace perch::bgp::testing {
namespace {

constexpr uint32_t kRoutes = 900'000;

double cpu_seconds() { return to_seconds(runtime::thread_cpu_time()); }

// /24s scattered over the address space, grouped by attributes, about six to a set.
void feed_table(FakeRouter& router) {
  Random random{1};
  for (uint32_t next = 0; next < kRoutes;) {
    routing::Attributes attributes =
        via_ases({65001, 1 + next, 3356, 1 + static_cast<uint32_t>(random.below(70'000))});
    if (random.chance(0.5)) attributes.communities = {config::Community{next}, config::Community{7}};
    std::vector<Prefix> prefixes(std::min<size_t>(1 + random.below(11), kRoutes - next));
    for (Prefix& prefix : prefixes) prefix = many_prefixes(1, next++ * 2'654'435'761 % (1 << 22)).front();
    if (attributes.as_path.count(kSiteAsn) != 0) attributes = via_ases({65001});
    router.announce(prefixes, attributes);
  }
}

// With `late`, the others connect only when the table is in.
void measure(uint32_t sinks, bool late) {
  config::Router config = default_config(1 + sinks);
  config.site.reflectors.clear();
  Sim sim(config);
  const auto others = std::span(sim.routers).subspan(1);
  for (FakeRouter& router : others) {
    router.remembers = false;
    router.silent = late;
  }
  sim.start();
  feed_table(sim.ce(0));

  double started = 0;
  std::vector<double> steps;
  sim.before_step = [&] { started = cpu_seconds(); };
  sim.after_step = [&](const std::vector<Packet>&) { steps.push_back(cpu_seconds() - started); };
  while (sim.table().routes() < kRoutes) sim.settle();
  for (FakeRouter& router : others) router.silent = false;
  for (const FakeRouter& router : others) {
    while (router.announced < kRoutes) sim.settle();
  }

  std::ranges::sort(steps);
  fmt::print(
      "out to {:2} {}: {:.2f} s; {} UPDATEs each; a step takes {:.0f} us, {:.0f} at p99, {:.0f} at most\n",
      sinks, late ? "afterwards" : "at once   ", std::accumulate(steps.begin(), steps.end(), 0.0),
      others[0].updates.size(), steps[steps.size() / 2] * 1e6, steps[steps.size() * 99 / 100] * 1e6,
      steps.back() * 1e6);
}

}  // namespace
}  // namespace perch::bgp::testing

int main() {
  for (const bool late : {false, true}) {
    for (const uint32_t sinks : {1, 28}) perch::bgp::testing::measure(sinks, late);
  }
}
