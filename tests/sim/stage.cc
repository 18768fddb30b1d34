#include "stage.h"

#include "variant.h"

namespace perch::sim {
namespace {

constexpr size_t kMaxViolations = 5;
constexpr size_t kLossesShown = 20;

}  // namespace

Stage::Stage(uint64_t seed, const Shape& shape, lab::Scenario scenario)
    : random{seed},
      underlay(timeline, random.next()),
      site(timeline, underlay, shape, random.next()),
      plan(chosen_variant().applied_to(std::move(scenario)), 1),
      outside(timeline, underlay, site, plan),
      admin(timeline, site, outside, plan, random.next()),
      saboteur(timeline, underlay, site, random.next(), {.begin_within = 2s, .longest = 1s}),
      client_(timeline, site),
      fence_([this](std::string what) { violate(std::move(what)); }),
      restarts_(timeline,
                [this](CustomerId id) { outside.shard().on_restart(timeline.now(), raw(id) - 1); }) {
  for (const Site::Machines* role : {&site.io_nodes(), &site.hosts()}) {
    for (Machine* machine : *role)
      machine->set_tap(std::bind_front(&Stage::tap, this, role == &site.io_nodes()));
  }
}

void Stage::tap(bool is_gate, const Machine& machine, runtime::Socket socket, bool sent,
                const Datagram& datagram) {
  if (is_gate) fence_.observe(machine, socket, sent, datagram);
  if (!is_gate && !sent) restarts_.observe(machine, datagram.bytes);
  if (!sent) return;
  outcome_.digest = mix(outcome_.digest + std::hash<std::string_view>{}(text_of(datagram.bytes)));
  if (socket == runtime::Socket::fabric) saboteur.observe(*site.at(machine.address()), datagram);
}

bool Stage::start() {
  admin.apply_all();
  const bool started = timeline.run_until(
      30s, [this] { return admin.is_content() && outside.has_recovered(); }, 100ms);
  if (!started) violate("the site did not start: " + admin.complaint());
  outside.shard().start_load(zero_ = timeline.now());
  return started;
}

nlohmann::json Stage::get(const std::string& path) {
  for (int tries = 0; tries < 40; ++tries) {
    std::optional<nlohmann::json> answer;
    site.call("GET", "/v1/" + path, {},
              [&](int status, const nlohmann::json& body) { answer = status == 200 ? body : nullptr; });
    timeline.run_until(
        1min, [&] { return answer.has_value(); }, 5ms);
    if (answer && answer->is_object() && answer->value("verdict", "") != "no_leader") return *answer;
  }
  return nullptr;
}

bool Stage::insist(const std::string& path, const nlohmann::json& body) {
  nlohmann::json answer;
  for (const Time end = timeline.now() + 30s; timeline.now() < end; timeline.run_for(200ms)) {
    int status = 0;
    client_.change("/v1/" + path, body, [&](int given, const nlohmann::json& said) {
      status = given;
      answer = said;
    });
    timeline.run_until(
        1h, [&] { return status != 0; }, 5ms);
    if (status == 200) return true;
  }
  violate(fmt::format("POST {} was not taken: {}", path, answer.dump()));
  return false;
}

void Stage::violate(std::string what) {
  narrate(timeline, "VIOLATION " + what);
  if (outcome_.violations.size() < kMaxViolations) outcome_.violations.push_back(std::move(what));
}

Outcome Stage::finish(Harm harm, const Limits& limits) {
  outside.shard().stop_load(timeline.now());
  timeline.run_until(10s, [this] { return outside.shard().progress().quiet(); });
  const lab::Record record = outside.shard().finish(timeline.now());
  outcome_.packets = record.total().packets_sent;
  outcome_.resets = record.total().session_resets;
  outcome_.terms = fence_.terms();
  harm.relayed_frames_destroyed = saboteur.relayed_frames_destroyed();
  if (outcome_.violations.empty()) {
    for (std::string& violation : violations_in(record, harm, limits)) violate(std::move(violation));
  }
  if (!outcome_.violations.empty()) narrate_evidence(record);
  return outcome_;
}

void Stage::narrate_evidence(const lab::Record& record) {
  const auto clock = [this](Duration at) { return to_seconds((zero_ + at).time_since_epoch()); };
  for (const lab::Incident& incident : record.incidents) {
    narrate(timeline, fmt::format("at {:.4f}, customer {}, {}: {}", clock(incident.at), incident.customer + 1,
                                  to_string(incident.kind), incident.evidence));
  }
  for (const lab::LossRun& loss :
       std::span(record.losses).first(std::min(kLossesShown, record.losses.size())))
    narrate(timeline, fmt::format("at {:.4f}, customer {} lost {}", clock(loss.first), loss.customer + 1,
                                  loss.packets));
}

}  // namespace perch::sim
