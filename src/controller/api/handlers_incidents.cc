// GET /v1/incidents: what has gone wrong lately, and to whom.

#include <numeric>
#include <ranges>

#include "controller/api/handlers.h"
#include "controller/planning/harm.h"

namespace perch::controller {
namespace {

constexpr std::array kEffects{"lost_protection", "failed_over", "was_down", "lost_sessions", "is_down"};

struct Row {
  std::string customer;
  Effect effect{};
  Duration outage{};
  uint64_t sessions_lost = 0;
};

std::vector<Row> rows_of(Cell& cell, const Incident& incident, Time now) {
  std::vector<Row> rows;
  for (const auto& [name, victim] : incident.victims) {
    const auto counts = std::views::values(victim.lost_sessions);
    std::optional<Time> down_since = victim.down_since;
    if (const Customer* customer = down_since ? nullptr : cell.find(name))
      down_since = presumed_down_since(cell, *customer, incident);
    rows.push_back({name, down_since ? Effect::is_down : victim.effect,
                    std::max(victim.outage, now - down_since.value_or(now)),
                    std::accumulate(counts.begin(), counts.end(), uint64_t{0})});
  }
  return rows;
}

Json victims_view(std::vector<Row> rows) {
  std::ranges::stable_sort(rows, std::greater{},
                           [](const Row& row) { return std::pair(row.effect, row.outage); });
  Json view = Json::array();
  for (const Row& row : rows) {
    view.push_back({{"customer", row.customer},
                    {"effect", kEffects[raw(row.effect)]},
                    {"sessions_lost", row.sessions_lost}});
    if (row.outage != Duration{}) view.back()["outage_s"] = to_seconds(row.outage);
  }
  return view;
}

Json heading_of(const Incident& incident, Time now) {
  Json causes = incident.faults.empty() ? Json(incident.blamed) : Json::array();
  for (const auto& [subject, text] : incident.faults) causes.push_back(text);
  return {{"age_s", to_seconds(now - incident.began_at)},
          {"unix_ms", incident.unix_ms.value_or(0)},
          {"duration_s", to_seconds(incident.ended_at - incident.began_at)},
          {"causes", std::move(causes)}};
}

Json pauses_view(Cell& cell, Time now) {
  Json view = Json::array();
  for (const auto& [id, length, ended_at] : cell.pauses.all()) {
    const Customer* customer = cell.find(id);
    view.push_back({{"customer", customer != nullptr ? customer->name() : fmt::format("#{}", raw(id))},
                    {"age_s", to_seconds(now - ended_at)},
                    {"pause_s", to_seconds(length)}});
  }
  return view;
}

}  // namespace

Answer list_incidents(const Call& call) {
  if (auto refusal = call.refuse_arguments_but({})) return refusal;
  Cell& cell = call.cell();
  // The answer waits for a ledger that has work, so nobody is told what the next leader would not have.
  if (cell.incidents.await_changes()) cell.ledger.then([](Outcome /*outcome*/) {});
  const Time now = cell.now();
  cell.incidents.date(now, call.leader.options.wall_clock_ms());
  std::multimap<Time, std::pair<Json, std::vector<Row>>, std::greater<>> incidents;
  for (const Incident& each : cell.incidents.all())
    incidents.emplace(each.began_at, std::pair(heading_of(each, now), rows_of(cell, each, now)));
  return deferred([incidents = std::move(incidents), pauses = pauses_view(cell, now)] {
    Json list = Json::array();
    for (const auto& [heading, rows] : std::views::values(incidents))
      list.emplace_back(heading)["customers"] = victims_view(rows);
    return Json{{"incidents", std::move(list)}, {"longest_pauses", pauses}};
  });
}

}  // namespace perch::controller
