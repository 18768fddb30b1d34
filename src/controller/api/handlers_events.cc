// GET /v1/events: the site's own events and those of its customers' sessions, as one list.

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "config/text.h"
#include "controller/api/handlers.h"

namespace perch::controller {
namespace {

constexpr uint64_t kMaxWaitS = 10;
constexpr uint64_t kMaxLimit = 1000;

struct Row {
  const Event* event = nullptr;
  const SessionEvent* of_sessions = nullptr;
};

struct Selection {
  uint64_t after = 0;
  uint64_t generation = 0;  // of the leader that gave `after`
  uint64_t wait_s = 0;
  uint64_t within_s = UINT32_MAX;
  uint64_t limit = kMaxLimit;
  uint64_t skip = 0;
  std::string customer;
  std::string node;
  std::vector<std::string> kinds;
};

Result<Selection, Response> selection_in(const Call& call) {
  Selection selection{.customer = call.argument("customer"), .node = call.argument("node")};
  selection.kinds =
      absl::StrSplit(absl::StrReplaceAll(call.argument("kind"), {{", ", ","}, {" ", "_"}, {"-", "_"}}), ',',
                     absl::SkipEmpty());
  const std::array<std::tuple<const char*, uint64_t*, uint64_t>, 6> numbers{
      {{"after", &selection.after, UINT64_MAX},
       {"generation", &selection.generation, UINT64_MAX},
       {"wait_s", &selection.wait_s, kMaxWaitS},
       {"within_s", &selection.within_s, UINT32_MAX},
       {"limit", &selection.limit, kMaxLimit},
       {"skip", &selection.skip, UINT32_MAX}}};
  for (const auto& [key, field, max] : numbers) {
    if (call.argument(key).empty()) continue;
    const auto number = config::parse_number(call.argument(key), max);
    if (!number)
      return invalid({key, max == UINT64_MAX ? "must be a number"
                                             : fmt::format("must be a whole number up to {}", max)});
    *field = *number;
  }
  return selection;
}

bool names_node(const Event& event, const std::string& node) {
  const auto has_word = [&](const std::string& text) {
    if (text.find(node) == std::string::npos) return false;
    const std::vector<std::string> words = absl::StrSplit(text, absl::ByAnyChar(" ,:;()"));
    return std::ranges::count(words, node) != 0;
  };
  return event.from == node || event.to == node || has_word(event.message) || has_word(event.cause);
}

// Numbers are given out again after etcd has lost writes, or a leader of the last release has crashed.
uint64_t cursor_of(const LeaderState& leader, const Selection& selection) {
  const Events& events = leader.cell.events;
  const bool is_earlier_leaders = selection.after > events.last() ||
                                  (selection.generation != 0 && selection.generation != leader.generation);
  return is_earlier_leaders ? std::min(selection.after, events.last_restored()) : selection.after;
}

// A client that gives `after` follows the events as they come, and is not shown the sessions' past again when
// a new leader learns it.
std::vector<Row> select(const LeaderState& leader, const Selection& selection) {
  const Events& events = leader.cell.events;
  const bool follows = selection.after != 0;
  const uint64_t after = cursor_of(leader, selection);
  const Time since = leader.cell.now() - static_cast<int64_t>(selection.within_s) * 1s;
  const auto is_wanted = [&](const Event& event) {
    return event.sequence > after && event.at >= since &&
           (selection.customer.empty() || event.customer == selection.customer) &&
           (selection.kinds.empty() || std::ranges::count(selection.kinds, event.kind) != 0) &&
           (selection.node.empty() || names_node(event, selection.node));
  };
  std::vector<Row> rows;
  // A follower is told of the gap instead.
  for (const Event& event : events.of_site()) {
    if (follows || event.sequence >= events.recent().front().sequence) break;
    if (is_wanted(event)) rows.push_back({&event});
  }
  const auto first = std::ranges::upper_bound(events.recent(), after, {}, &Event::sequence);
  for (const Event& event : std::ranges::subrange(first, events.recent().end())) {
    if (is_wanted(event)) rows.push_back({&event});
  }
  for (const auto& [customer, kept] : events.of_sessions()) {
    if (kept.back().event.sequence <= after || (!follows && !leader.cell.customers.contains(customer)))
      continue;
    for (const SessionEvent& each : kept) {
      if (is_wanted(each.event) && (each.is_news || !follows)) rows.push_back({&each.event, &each});
    }
  }
  return rows;
}

Json event_view(const Row& row, Time now, int64_t unix_ms) {
  const Event& event = *row.event;
  Json view{{"sequence", event.sequence},
            {"age_s", to_seconds(now - event.at)},
            {"unix_ms", unix_ms - (now - event.at) / 1ms},
            {"kind", event.kind},
            {"message", event.message}};
  for (const auto& [key, text] : {std::pair{"customer", &event.customer},
                                  {"from", &event.from},
                                  {"to", &event.to},
                                  {"cause", &event.cause}}) {
    if (!text->empty()) view[key] = *text;
  }
  if (event.seat) view["what"] = to_string(*event.seat);
  if (event.duration) view["duration_s"] = to_seconds(*event.duration);
  if (event.pause) view["pause_s"] = to_seconds(*event.pause);
  if (const SessionEvent* sessions = row.of_sessions) {
    view.update({{"peer", sessions->peer}, {"peers", sessions->peers}});
    if (!sessions->by.empty()) view["by"] = sessions->by;
  }
  return view;
}

}  // namespace

Answer list_events(const Call& call) {
  const auto selection = selection_in(call);
  if (!selection) return selection.error();
  uint64_t last = call.cell().events.last();
  const bool has_all = selection->after == last &&
                       (selection->generation == 0 || selection->generation == call.leader.generation);
  const bool has_gone = call.request.abandoned && *call.request.abandoned;
  if (has_all && !has_gone && call.waited < static_cast<int>(selection->wait_s) * 1s) return std::nullopt;

  std::vector<Row> rows = select(call.leader, *selection);
  // A follower goes on from `last`, so it gets the next page and not the latest.
  size_t later = 0;
  if (selection->after != 0 && selection->skip == 0 && selection->limit != 0 &&
      rows.size() > selection->limit) {
    const auto page_end = rows.begin() + static_cast<ptrdiff_t>(selection->limit - 1);
    std::ranges::nth_element(rows, page_end, {}, [](const Row& row) { return row.event->sequence; });
    last = page_end->event->sequence;
    later = rows.size() - selection->limit;
    rows.resize(selection->limit);
  }
  const bool has_gap =
      selection->after != 0 && cursor_of(call.leader, *selection) < call.cell().events.last_forgotten();
  const size_t end = std::min(rows.size(), selection->skip + selection->limit);
  std::ranges::partial_sort(
      rows, rows.begin() + static_cast<ptrdiff_t>(end), std::greater{}, [&](const Row& row) {
        return std::pair(selection->after == 0 ? row.event->at : Time{}, row.event->sequence);
      });
  Json events = Json::array();
  const Time now = call.cell().now();
  const int64_t unix_ms = call.leader.options.wall_clock_ms();
  for (size_t place = end; place > selection->skip; --place)
    events.push_back(event_view(rows[place - 1], now, unix_ms));
  return ok({{"generation", call.leader.generation},
             {"last", last},
             {"earlier", rows.size() - end},
             {"later", later},
             {"has_gap", has_gap},
             {"events", std::move(events)}});
}

}  // namespace perch::controller
