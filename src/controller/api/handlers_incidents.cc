// GET /v1/incidents: what has gone wrong lately, and to whom. It is worked out from the events each time, so
// it outlives a leader as they do.

#include <ranges>

#include "controller/api/handlers.h"

namespace perch::controller {
namespace {

// Sessions retry every 5 s and most hold timers toward the backbone last 9, so one fault's effects have no
// longer gap.
constexpr Duration kLongestGap = 15s;
constexpr size_t kListed = 10;

// What a customer went through, from the least to the worst.
enum class Effect : uint8_t { lost_protection, failed_over, was_down, lost_sessions, is_down };
constexpr std::array kEffects{"lost_protection", "failed_over", "was_down", "lost_sessions", "is_down"};

struct Symptom {
  const Event* event = nullptr;
  std::optional<Effect> effect;  // none for the fault of a node or a path
  uint32_t sessions = 0;
};

struct Victim {
  Effect effect{};
  Duration outage{};
  uint32_t sessions = 0;
  bool has_failed_over = false;

  void add(const Symptom& symptom) {
    effect = std::max(effect, *symptom.effect);
    outage = std::max(outage, symptom.event->duration.value_or(Duration{}));
    sessions += symptom.sessions;
    has_failed_over |= symptom.effect == Effect::failed_over;
  }

  // The leader may also see a failover as a short outage.
  [[nodiscard]] Effect worst() const {
    return effect == Effect::was_down && has_failed_over ? Effect::failed_over : effect;
  }
};

std::optional<Symptom> symptom_in(const Event& event) {
  const std::string& kind = event.kind;
  if (kind == "repaired") return Symptom{&event, Effect::lost_protection};
  if (kind == "promoted" || kind == "failed_over") return Symptom{&event, Effect::failed_over};
  if (kind == "recovered") return Symptom{&event, Effect::was_down};
  const bool is_fault = (kind == "node" && !event.message.ends_with(" is up")) || kind == "path_lost" ||
                        kind == "switch_silent";
  return is_fault ? std::optional(Symptom{&event}) : std::nullopt;
}

// An outage makes its event only when it is over.
std::vector<Event> present_outages(const Cell& cell) {
  std::vector<Event> outages;
  for (const auto& [id, customer] : cell.customers) {
    if (!customer.down_since || customer.deleted) continue;
    outages.push_back({.customer = customer.name(),
                       .cause = customer.down_cause,
                       .duration = cell.now() - *customer.down_since,
                       .at = *customer.down_since});
  }
  return outages;
}

std::vector<Symptom> sessions_lost_by(std::string_view initiator, const Events& events) {
  std::vector<Symptom> losses;
  for (const auto& [customer, kept] : events.of_sessions()) {
    for (const SessionEvent& each : kept) {
      if (each.by == initiator && (each.event.kind == "bgp_down" || each.event.kind == "state_lost"))
        losses.push_back({&each.event, Effect::lost_sessions, each.peers});
    }
  }
  return losses;
}

std::vector<Symptom> symptoms_in(const Events& events, const std::vector<Event>& outages) {
  std::vector<Symptom> symptoms;
  symptoms.reserve(outages.size());
  for (const Event& outage : outages) symptoms.push_back({&outage, Effect::is_down});
  for (const Event& event : events.recent()) {
    if (const auto symptom = symptom_in(event)) symptoms.push_back(*symptom);
  }
  std::ranges::copy(sessions_lost_by("perch", events), std::back_inserter(symptoms));
  std::ranges::stable_sort(symptoms, {}, [](const Symptom& each) { return each.event->at; });
  return symptoms;
}

Json victims_view(const std::map<std::string, Victim>& by_name) {
  std::vector<std::pair<std::string, Victim>> victims(by_name.begin(), by_name.end());
  std::ranges::stable_sort(victims, std::greater{}, [](const auto& each) {
    return std::pair(each.second.worst(), each.second.outage);
  });
  Json view = Json::array();
  for (const auto& [name, victim] : victims) {
    view.push_back(
        {{"customer", name}, {"effect", kEffects[raw(victim.worst())]}, {"sessions_lost", victim.sessions}});
    if (victim.outage != Duration{}) view.back()["outage_s"] = to_seconds(victim.outage);
  }
  return view;
}

struct Incident {
  Time began_at{};
  Time ended_at{};
  std::vector<std::string> causes;
  std::map<std::string, Victim> victims;
};

// A failover names its cause too, which stands in if the node was back before the leader missed it.
std::vector<std::string> causes_of(std::span<const Symptom> symptoms) {
  std::map<std::string, std::string> faults;
  std::set<std::string> blamed;
  for (const auto& [event, effect, sessions] : symptoms) {
    // A node is silent before it is gone, and only its last state is named.
    const std::string& text = event->message;
    if (!effect) faults[event->kind == "node" ? text.substr(0, text.find(' ')) : text] = text;
    if (!event->cause.empty()) blamed.insert(event->cause);
  }
  if (faults.empty()) return {blamed.begin(), blamed.end()};
  const auto texts = std::views::values(faults);
  return {texts.begin(), texts.end()};
}

// Nothing if no customer felt it, as when a drained node is switched off.
// Some customer's router is always losing power. So a session that was lost on its path counts only if a path
// failed, or if its customer felt the fault in another way.
std::optional<Incident> incident_of(std::span<const Symptom> symptoms,
                                    std::span<const Symptom> lost_on_paths) {
  Incident incident{symptoms.front().event->at, symptoms.back().event->at, causes_of(symptoms)};
  bool has_path_failed = false;
  for (const Symptom& symptom : symptoms) {
    if (symptom.effect) incident.victims[symptom.event->customer].add(symptom);
    has_path_failed |= !symptom.effect && symptom.event->kind != "node";
  }
  for (const Symptom& loss : lost_on_paths) {
    const Event& event = *loss.event;
    if (incident.began_at - kLongestGap <= event.at && event.at <= incident.ended_at + kLongestGap &&
        (has_path_failed || incident.victims.contains(event.customer)))
      incident.victims[event.customer].add(loss);
  }
  return incident.victims.empty() ? std::nullopt : std::optional(std::move(incident));
}

}  // namespace

Answer list_incidents(const Call& call) {
  if (auto refusal = call.refuse_arguments_but({})) return refusal;
  const std::vector<Event> outages = present_outages(call.cell());
  const std::vector<Symptom> symptoms = symptoms_in(call.cell().events, outages);
  const std::vector<Symptom> lost_on_paths = sessions_lost_by("path", call.cell().events);
  std::vector<Incident> incidents;
  for (size_t end = symptoms.size(); end > 0 && incidents.size() < kListed;) {
    size_t first = end - 1;
    while (first > 0 && symptoms[first].event->at - symptoms[first - 1].event->at <= kLongestGap) --first;
    if (auto incident = incident_of(std::span(symptoms).subspan(first, end - first), lost_on_paths))
      incidents.push_back(*std::move(incident));
    end = first;
  }
  return deferred([incidents = std::move(incidents), now = call.cell().now(),
                   unix_ms = call.leader.options.wall_clock_ms()] {
    Json list = Json::array();
    for (const Incident& incident : incidents) {
      list.push_back({{"age_s", to_seconds(now - incident.began_at)},
                      {"unix_ms", unix_ms - (now - incident.began_at) / 1ms},
                      {"duration_s", to_seconds(incident.ended_at - incident.began_at)},
                      {"causes", incident.causes},
                      {"customers", victims_view(incident.victims)}});
    }
    return Json{{"incidents", std::move(list)}};
  });
}

}  // namespace perch::controller
