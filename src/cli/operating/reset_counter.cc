#include "cli/operating/reset_counter.h"

#include <set>

#include "cli/output.h"

namespace perch::cli {
namespace {

using Clock = std::chrono::steady_clock;

// An event stands for the like changes of this span, and has the date of the first.
constexpr Duration kEventSpan = 10s;

struct Change {
  uint64_t sequence = 0;
  Clock::time_point at;  // or a little earlier
  std::string peer;
  std::string kind;
  std::string by;
};

Clock::time_point date_of(const Json& age_s) { return Clock::now() - from_seconds(age_s.get<double>()); }

// Until `visit` returns false.
void for_each_row(Client& client, const std::string& customer, const std::string& topic,
                  const std::function<bool(const Json&)>& visit) {
  for (Query query;;) {
    const Json page = client.get(fmt::format("{}/show/{}", customer_path(customer), topic), query);
    const Json rows = page.value(topic, Json::array());
    if (!std::all_of(rows.begin(), rows.end(), visit) || !page.contains("next")) return;
    query["after"] = page.at("next");
  }
}

// The latest first.
std::vector<Change> read_history(Client& client, const std::string& customer, Clock::time_point since) {
  std::vector<Change> changes;
  try {
    for_each_row(client, customer, "history", [&](const Json& row) {
      const Clock::time_point at = date_of(row.at("age_s"));
      if (at >= since)
        changes.push_back({row.at("sequence"), at, row.at("peer"), row.at("kind"), text_at(row, "by")});
      return at >= since;
    });
  } catch (const Failure& failure) {
    if (failure.cause != Cause::bad_input) throw;  // a host of 0.1.0 keeps none
  }
  return changes;
}

// Those with a reset that no choice of theirs and no command explains. The history puts some of these down to
// the peer, such as a close without a word where there is BFD.
std::set<std::string> read_unexplained_peers(Client& client, const std::string& customer,
                                             Clock::time_point since) {
  std::set<std::string> peers;
  for_each_row(client, customer, "peers", [&](const Json& row) {
    if (row.contains("unexplained_reset_s") && date_of(row.at("unexplained_reset_s")) >= since)
      peers.insert(text_at(row, "peer"));
    return true;
  });
  return peers;
}

ResetCounter::Resets attribute(std::vector<Change> falls, std::set<std::string> unexplained) {
  const auto was_chosen = [](const Change& fall) { return fall.by == "peer" || fall.by == "operator"; };
  std::ranges::partition(falls, std::not_fn(was_chosen));
  ResetCounter::Resets resets;
  for (const Change& fall : falls) {
    if (fall.by == "operator") {  // an older host also calls a change of config unexplained
      ++resets.by_operators;
    } else if (unexplained.erase(fall.peer) != 0 || !was_chosen(fall)) {
      ++resets.others;
    } else {
      ++resets.by_routers;
    }
  }
  return resets;
}

}  // namespace

// Not by a cursor, behind which a new leader would leave out what its predecessor had been told.
void ResetCounter::read_events() {
  Query query{{"kind", "bgp_down,state_lost"},
              {"within_s", std::to_string((Clock::now() - began_at_ + kEventSpan) / 1s + 1)}};
  for (size_t read = 0;; query["skip"] = std::to_string(read)) {
    const Json page = client_.get("/v1/events", query);
    for (const Json& event : page.value("events", Json::array())) {
      ++read;
      if (!event.contains("peer")) continue;
      EventId& latest = latest_events_[text_at(event, "customer")];
      latest = std::max(latest, EventId{page.at("generation"), event.at("sequence")});
    }
    if (page.value("earlier", 0) == 0) return;
  }
}

std::optional<ResetCounter::Resets> ResetCounter::take(const Json& customer) {
  const std::string name = customer.at("name");
  const uint64_t figure = customer.at("resets");
  const EventId event = latest_events_[name];
  const auto now = Clock::now();
  Seen& seen = seen_.try_emplace(customer.at("id"), Seen{now, now, figure, event}).first->second;
  if (figure == seen.figure && event == seen.event) return Resets{};
  try {
    const Resets resets = count(name, figure, seen);
    seen.event = event;
    return resets;
  } catch (const Failure&) {
    return std::nullopt;
  }
}

ResetCounter::Resets ResetCounter::count(const std::string& customer, uint64_t figure, Seen& seen) {
  const auto asked_at = Clock::now();
  std::vector<Change> changes = read_history(client_, customer, seen.first_at);
  const std::set<std::string> unexplained = read_unexplained_peers(client_, customer, seen.read_at);

  const bool has_begun_anew = std::ranges::any_of(changes, [&](const Change& change) {
    return change.kind == "state_lost" && change.at >= seen.read_at;
  });
  const uint64_t counted_up_to = has_begun_anew ? 0 : seen.last_change;
  if (!changes.empty()) seen.last_change = changes.front().sequence;
  std::erase_if(changes, [&](const Change& change) {
    return change.sequence <= counted_up_to || (change.kind != "bgp_down" && change.kind != "state_lost");
  });
  Resets resets = attribute(changes, unexplained);

  // The figure may have risen by more than the history has kept.
  const uint64_t rise = figure - std::min(figure, seen.figure);
  seen.ahead += changes.size();
  const uint64_t known = std::min(rise, seen.ahead);
  (unexplained.empty() ? resets.by_routers : resets.others) += rise - known;
  seen.ahead -= known;
  seen.figure = figure;
  seen.read_at = asked_at;
  return resets;
}

}  // namespace perch::cli
