#include "routing/best_path.h"
#include "routing/state.h"

namespace perch::routing {
namespace {

using Status = PathReport::Status;

std::string_view name_of(Step step) {
  constexpr std::array<std::string_view, raw(Step::won)> kNames{"import",
                                                                "protocol",
                                                                "long-lived staleness",
                                                                "local preference",
                                                                "AS path length",
                                                                "origin",
                                                                "MED",
                                                                "eBGP over iBGP",
                                                                "router ID",
                                                                "cluster list length",
                                                                "peer address",
                                                                "route distinguisher"};
  return kNames[raw(step)];
}

std::string why_filtered(Verdict verdict, const Peer& peer) {
  const auto& terms = peer.rules->policy.definition().terms;
  switch (verdict.kind) {
    case Verdict::Kind::as_loop:
      return "our own AS is in the path";
    case Verdict::Kind::rejected_by_term:
      if (peer.revisit || verdict.term >= terms.size() || terms[verdict.term].name.empty()) {
        return fmt::format("rejected by term {} of the import policy", verdict.term + 1);
      }
      return fmt::format("rejected by term {} of the import policy", terms[verdict.term].name);
    default:
      return peer.rules->policy == Policy() ? "there is no import policy"
                                            : "no term of the import policy accepts it";
  }
}

// It won at the step where the last of the others fell.
std::string why_best(const Choice& choice) {
  Step last = Step::filtered;
  for (const Step step : choice.lost_at) {
    if (step != Step::won) last = std::max(last, step);
  }
  return last == Step::filtered ? "the only path" : fmt::format("won on {}", name_of(last));
}

PathReport report_path(TableState& table, Family family, PathId path, const Choice& choice, size_t index) {
  const Source& source = table.paths.source_of(path);
  PathReport report{.protocol = source.protocol,
                    .via = source.via,
                    .received = table.paths.received(path),
                    .attributes = table.paths.imported(path)};
  if (source.peer == kNoPeer) {
    report.via.rd = {};
  } else {
    report.peer = source.peer_address;
    report.stale = source.generation < table.peer(source.peer).in[family].generation;
  }

  const Step step = choice.lost_at[index];
  if (step == Step::filtered) {
    report.status = Status::filtered;
    report.reason = why_filtered(table.paths[path].verdict, table.peer(source.peer));
  } else if (step == Step::won) {
    report.status = Status::best;
    report.reason = why_best(choice);
  } else {
    report.status = choice.forwards[index] ? Status::multipath : Status::candidate;
    report.reason = fmt::format("lost on {}", name_of(step));
  }
  return report;
}

RouteReport report_route(TableState& table, const Prefix& prefix, Entry entry) {
  const PathIds paths = table.paths.paths_of(entry);
  const Choice choice = choose(table.paths, paths, entry.is_list() ? table.paths[entry.list()].max_paths : 1);
  RouteReport report{.prefix = prefix, .next_hops = {choice.hops.begin(), choice.hops.end()}};
  for (size_t i = 0; i < paths.size(); ++i) {
    report.paths.push_back(report_path(table, prefix.family(), paths[i], choice, i));
  }
  std::ranges::stable_sort(report.paths, {}, &PathReport::status);
  return report;
}

}  // namespace

RoutePage Table::read(const Prefix& from, size_t limit) const {
  const PrefixMap::Slice slice = state_->entries.read(from, std::nullopt, limit);
  RoutePage page{.next = slice.end};
  for (const auto& [prefix, value] : slice.items)
    page.routes.push_back(report_route(*state_, prefix, Entry(value)));
  return page;
}

std::optional<Prefix> Table::longest_match(const IpAddress& destination) const {
  for (int length = address_bits(destination.family); length >= 0; --length) {
    const Prefix prefix{destination, static_cast<uint8_t>(length)};
    if ((state_->entries.get(prefix) & Entry::kForwards) != 0) return prefix.network();
  }
  return std::nullopt;
}

}  // namespace perch::routing
