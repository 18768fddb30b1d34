#include "host/routed_queries.h"

#include "sandbox/arguments.h"

namespace perch::host {

void RoutedQueries::add(Time now, const proto::Query& query) {
  const bool is_trace = query.what() == "trace";
  if (!is_trace && query.what() != "ping") return start_(now, query);
  sandbox::Arguments arguments(node::arguments_of(query));
  const auto to = arguments.address(is_trace ? "destination" : "to");
  if (!to) return start_(now, query);
  Waiting waiting{query, {arguments.address("source").value_or(*to), *to}, now, now};
  must_wait(now, waiting) ? waiting_.push_back(std::move(waiting)) : start_(now, query);
}

// A gate that says nothing for so long has no table in use.
bool RoutedQueries::must_wait(Time now, Waiting& waiting) {
  Replica* replica = replicas_.find(CustomerId{waiting.query.customer()});
  if (replica == nullptr || replica->sandbox() == nullptr || now >= waiting.since + ownership::kDownAfter)
    return false;
  const bool has_asked = waiting.ask_at > waiting.since;
  if (has_asked && replica->sandbox()->has_gate_route_since(waiting.since, waiting.request.destination))
    return false;
  if (now < waiting.ask_at) return true;
  waiting.ask_at = now + ownership::kRepeat;
  return replica->ask_gate(waiting.request);
}

Time RoutedQueries::poll(Time now) {
  Time poll_at = kNever;
  for (Waiting& each : std::exchange(waiting_, {})) {
    if (must_wait(now, each)) {
      poll_at = std::min(poll_at, each.ask_at);
      waiting_.push_back(std::move(each));
    } else {
      start_(now, each.query);
    }
  }
  return poll_at;
}

}  // namespace perch::host
