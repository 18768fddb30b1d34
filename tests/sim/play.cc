#include "play.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include "base/overloaded.h"
#include "host/suspect.h"
#include "lab/commands/commands.h"
#include "lab/operator/clock.h"
#include "lab/steps/conductor.h"
#include "lab_part.h"

namespace perch::sim {
namespace {

// While it lives, the threads of the lab's operator are fibers.
class VirtualScheduler final : public lab::Scheduler {
 public:
  explicit VirtualScheduler(Timeline& timeline)
      : timeline_(timeline), outer_(lab::exchange_scheduler(*this)) {}
  ~VirtualScheduler() override { lab::exchange_scheduler(outer_); }

  [[nodiscard]] Time now() const override { return timeline_.now(); }

  void sleep_for(Duration span) override {
    for (const Time end = now() + span; now() < end;) Fiber::current()->wait_until(end);
  }

  std::function<void()> start_thread(std::function<void()> work) override {
    Fiber& fiber = fibers_.emplace_back(timeline_);
    fiber.start(std::move(work));
    return [this, &fiber] {
      while (!fiber.has_ended()) sleep_for(1ms);
    };
  }

  void run(std::function<void()> work) {
    start_thread(std::move(work));
    while (!fibers_.front().has_ended()) timeline_.run_for(10ms);
  }

 private:
  Timeline& timeline_;
  Scheduler& outer_;
  std::deque<Fiber> fibers_;
};

// While it lives, each line of the log begins with the true time, in seconds.
class VirtualLogTime {
 public:
  explicit VirtualLogTime(const Timeline& timeline) {
    auto formatter = std::make_unique<spdlog::pattern_formatter>();
    formatter->add_flag<Flag>('*', timeline).set_pattern("%* %v");
    spdlog::set_formatter(std::move(formatter));
  }
  ~VirtualLogTime() { spdlog::set_pattern("%v"); }

 private:
  class Flag final : public spdlog::custom_flag_formatter {
   public:
    explicit Flag(const Timeline& timeline) : timeline_(timeline) {}
    void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
                spdlog::memory_buf_t& line) override {
      fmt::format_to(std::back_inserter(line), "{:.4f}", to_seconds(timeline_.now().time_since_epoch()));
    }
    [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
      return std::make_unique<Flag>(timeline_);
    }

   private:
    const Timeline& timeline_;
  };
};

// In place of HTTP, on one of those fibers.
lab::Answer ask(Timeline& timeline, Site& site, uint32_t controller, const lab::Request& request) {
  const auto answer = std::make_shared<std::optional<lab::Answer>>();
  site.call_at(*site.controllers()[controller], std::string(to_string(request.method)), request.path,
               request.body, [answer, caller = Fiber::current()](int status, const nlohmann::json& body) {
                 *answer = lab::answer_of(status, body);
                 caller->wake();
               });
  for (const Time end = timeline.now() + request.timeout; !*answer && timeline.now() < end;)
    Fiber::current()->wait_until(end);
  if (*answer) return std::move(**answer);
  return {.problem = fmt::format("controller-{} did not answer", controller), .left_in_doubt = true};
}

bool is_simulated(const lab::Step& step) {
  return std::visit(Overloaded{
                        [](const lab::step::Kill& kill) { return kill.disk == lab::Disk::kept; },
                        [](const lab::step::Flood& flood) { return flood.kind != lab::FloodKind::queries; },
                        [](const lab::step::Loss&) { return false; },
                        [](const lab::step::Flap&) { return false; },
                        [](const auto&) { return true; },
                    },
                    step.action);
}

Shape shape_of(const lab::Layout& layout, Hardware hardware, std::function<Core&()> next_core) {
  const lab::FleetSpec& fleet = layout.fleet();
  Shape shape{.controllers = static_cast<int>(fleet.controllers),
              .io_nodes = static_cast<int>(fleet.io_nodes),
              .hosts = static_cast<int>(fleet.hosts),
              .copy_bytes_per_s = hardware.copy_bytes_per_s,
              .memory_bytes = uint64_t{fleet.host_memory_mb} << 20,
              .first_address = layout.controllers(0).front(),
              .next_core = std::move(next_core)};
  for (const lab::NodeName node : daemons_of(fleet))
    shape.racks[local_name(node)] = fmt::format("rack-{}", rack_of(fleet, node));
  return shape;
}

}  // namespace

Result<lab::Report> play(const lab::Scenario& scenario, Hardware hardware, Duration interrupt_after) {
  if (scenario.fleet.sites != 1) return fail("the simulator plays only one site");
  if (scenario.lab.linger != 0s) return fail("the simulator's nodes have the default linger_us");
  for (const lab::Step& step : scenario.steps) {
    if (!is_simulated(step)) return fail("the simulator cannot play the step '{}'", step.text);
  }
  // Hosts are preempted inside their Suspects, which then end out of order. This one ends last.
  const host::Suspect nobody(CustomerId{});
  const lab::Plan plan(scenario, 1);
  const auto layout = lab::Layout::on_loopback(scenario.fleet, plan.shards(), /*block=*/1);
  std::deque<Core> cores;
  const auto next_core = [&]() -> Core& {
    if (cores.empty() || !hardware.one_core) cores.emplace_back().slowdown = hardware.slowdown;
    return cores.back();
  };

  Random random{scenario.seed};
  Timeline timeline;
  const Time began = timeline.now();
  const VirtualLogTime log_time(timeline);
  Underlay underlay(timeline, random.next());
  Site site(timeline, underlay, shape_of(layout, hardware, next_core), random.next());
  LabPeers peers(timeline, underlay, plan, layout.underlay(), hardware.one_core ? &next_core() : nullptr);
  LabPart part(timeline, underlay, site, peers, plan, layout);
  const lab::ConductOptions options{.sample = lab::Options{}.sample,
                                    .sites = admin_contexts(layout, {}),
                                    .transport = std::bind_front(ask, std::ref(timeline), std::ref(site))};
  lab::Evidence evidence;
  timeline.after(interrupt_after, lab::interrupt);
  VirtualScheduler(timeline).run([&] { evidence.history = conduct(plan, layout, part, options); });
  lab::forget_interrupt();
  for (Machine* machine : site.all())
    machine->kill();                      // their rounds end while all that they use still lives
  evidence.history.zero_since_1970 = {};  // the only figure that the seed does not decide
  evidence.add(part.record());
  lab::Report report = judge(plan, evidence);
  report["healthy_s"] = lab::Report::array();
  report["played_for_s"] = to_seconds(timeline.now() - began);
  for (const lab::Span span : evidence.history.healthy.front())
    report["healthy_s"].push_back({to_seconds(span.from), to_seconds(span.until)});
  return report;
}

std::vector<std::string> violations_of(const lab::Report& report) {
  std::vector<std::string> lines;
  for (const lab::Report& violation : report.at("violations")) lines.push_back(violation.dump());
  return lines;
}

}  // namespace perch::sim
