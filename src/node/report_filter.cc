#include "node/report_filter.h"

namespace perch::node {
namespace {

constexpr uint32_t kSmallChangesPerRound = 128;

// A change is large if it is more than an eighth, and than these.
constexpr uint64_t kFewPacketsPerS = 100;
constexpr uint64_t kFewCpuUsPerS = 5'000;
constexpr uint64_t kFewBytes = 64 << 10;

bool is_large_change(uint64_t before, uint64_t now, uint64_t few) {
  const auto [low, high] = std::minmax(before, now);
  return high - low > std::max(high / 8, few);
}

}  // namespace

ReportFilter::Figures ReportFilter::exchange_figures(proto::ReplicaReport& entry, const Figures& figures) {
  const Figures before{entry.packets_per_s(), entry.routes(), entry.memory_bytes(), entry.cpu_us_per_s(),
                       entry.repeated_routes()};
  entry.set_packets_per_s(figures.packets_per_s);
  entry.set_routes(figures.routes);
  entry.set_memory_bytes(figures.memory_bytes);
  entry.set_cpu_us_per_s(figures.cpu_us_per_s);
  entry.set_repeated_routes(figures.repeated_routes);
  return before;
}

ReportFilter::Figures ReportFilter::exchange_figures(proto::GateReport& entry, const Figures& figures) {
  const Figures before{entry.packets_per_s()};
  entry.set_packets_per_s(figures.packets_per_s);
  return before;
}

template <class Entry>
void ReportFilter::filter(google::protobuf::RepeatedPtrField<Entry>& entries, proto::Report& report) {
  const bool keeps_all = report.complete() || report.lacks_figures() || wants_all_;
  const uint32_t rounds_per_turn = 1 + static_cast<uint32_t>(entries.size()) / kSmallChangesPerRound;
  int kept = 0;
  for (int i = 0; i < entries.size(); ++i) {
    Entry& entry = entries[i];
    const uint32_t customer = entry.customer();
    const Figures figures = exchange_figures(entry, {});
    std::string state = entry.SerializeAsString();
    exchange_figures(entry, figures);

    Sent& sent = sent_[customer];
    if (keeps_all || state != sent.state) {
      sent = {std::move(state), figures};
      if (entry.state() == Entry::STATE_DROPPED) sent_.erase(customer);
      entries.SwapElements(kept++, i);
      continue;
    }
    const bool is_due = figures.routes != sent.figures.routes ||
                        is_large_change(sent.figures.packets_per_s, figures.packets_per_s, kFewPacketsPerS) ||
                        is_large_change(sent.figures.memory_bytes, figures.memory_bytes, kFewBytes) ||
                        is_large_change(sent.figures.cpu_us_per_s, figures.cpu_us_per_s, kFewCpuUsPerS) ||
                        (static_cast<uint32_t>(i) + round_) % rounds_per_turn == 0;
    if (!is_due || figures == sent.figures) continue;
    sent.figures = figures;
    proto::Figures& brief = *report.add_figures();
    brief.set_customer(customer);
    brief.set_packets_per_s(figures.packets_per_s);
    brief.set_routes(figures.routes);
    brief.set_memory_bytes(figures.memory_bytes);
    brief.set_cpu_us_per_s(figures.cpu_us_per_s);
    brief.set_repeated_routes(figures.repeated_routes);
  }
  entries.DeleteSubrange(kept, entries.size() - kept);
}

void ReportFilter::apply(proto::Report& report) {
  if (!report.lacks_figures()) ++round_;
  filter(*report.mutable_replicas(), report);
  filter(*report.mutable_gates(), report);
}

}  // namespace perch::node
