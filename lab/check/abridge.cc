#include "lab/check/abridge.h"

#include <utility>

namespace perch::lab {
namespace {

constexpr size_t kExamplesOfAKind = 20;

std::vector<LossRun> join(std::vector<LossRun> runs, Duration resolution) {
  std::ranges::sort(runs, {},
                    [](const LossRun& run) { return std::tuple(run.customer, run.direction, run.first); });
  std::vector<LossRun> joined;
  for (const LossRun& run : runs) {
    LossRun* before = joined.empty() ? nullptr : &joined.back();
    if (before == nullptr || before->customer != run.customer || before->direction != run.direction ||
        run.first - before->last >= resolution) {
      joined.push_back(run);
      continue;
    }
    before->last = run.last;
    before->packets += run.packets;
  }
  return joined;
}

// The verdict reads the times of resets and of late frames. The other kinds are only examples.
std::vector<Incident> thin(std::vector<Incident> incidents, Duration resolution) {
  const auto subject = [](const Incident& incident) { return std::pair(incident.customer, incident.kind); };
  std::ranges::stable_sort(incidents, {}, subject);
  std::vector<Incident> kept;
  for (size_t i = 0; i < incidents.size(); ++i) {
    const Incident& one = incidents[i];
    const bool first = kept.empty() || subject(kept.back()) != subject(one);
    const bool timed = one.kind == Incident::Kind::session_reset || one.kind == Incident::Kind::late_frame;
    const bool enclosed = !first && i + 1 < incidents.size() && subject(incidents[i + 1]) == subject(one) &&
                          incidents[i + 1].at - kept.back().at < resolution;
    if (first || (timed && !enclosed)) kept.push_back(one);
  }
  std::ranges::stable_sort(kept, {}, &Incident::at);
  std::map<Incident::Kind, size_t> examples;
  for (Incident& incident : kept) {
    if (++examples[incident.kind] > kExamplesOfAKind) incident.evidence = "(not kept)";
  }
  return kept;
}

}  // namespace

void pool_histograms(Record& record, const Plan& plan) {
  std::map<std::pair<uint32_t, uint32_t>, Figures*> pools;
  for (auto& [customer, figures] : record.customers) {
    const CustomerName name = plan.customer(customer).name;
    Figures& pool = *pools.try_emplace({name.site, name.group}, &figures).first->second;
    if (&pool == &figures) continue;
    for (const auto histogram : kHistograms)
      (pool.*histogram).merge({std::exchange((figures.*histogram).buckets, {})});
  }
  ++record.lab.records_pooled;
}

void abridge(Record& record, Duration resolution) {
  record.losses = join(std::move(record.losses), resolution);
  record.gaps = join(std::move(record.gaps), resolution);
  record.incidents = thin(std::move(record.incidents), resolution);
  record.lab.abridged_to = resolution;
}

}  // namespace perch::lab
