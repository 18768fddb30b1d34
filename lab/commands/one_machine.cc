// `run`, `up` and `down`: a whole fleet and its peers on this machine.

#include <csignal>

#include "ebpf/object.h"
#include "lab/commands/conclusion.h"
#include "lab/fleet/claim.h"
#include "lab/fleet/namespaces.h"
#include "lab/operator/terminal.h"
#include "lab/part/part.h"
#include "lab/report/judge.h"
#include "lab/steps/conductor.h"
#include "runtime/system.h"

namespace perch::lab {
namespace {

namespace fs = std::filesystem;

// On the machine's own loopback, lab N has the addresses 127.(100 + N).0.0/16.
constexpr uint8_t kFirstSharedBlock = 100;
constexpr uint32_t kMostLabs = 100;
constexpr uint8_t kPrivateBlock = 1;

constexpr uint32_t kMostShards = 128;  // a circuit may have 256 switches
constexpr uint32_t kFewShards = 6;  // with more, the gates would be busy with the lab's nearly empty bundles
constexpr uint32_t kProbedWhileUp = 64;

std::string lab_name(uint32_t number) { return fmt::format("lab/{}", number); }

struct Venue {
  Cores cores;
  uint8_t block = kPrivateBlock;
  runtime::Descriptor claim;  // on the block, if the loopback is shared
  bool separate_controllers = false;
};

Result<> claim_block(Venue& venue) {
  for (uint32_t number = 1; number <= kMostLabs; ++number) {
    venue.claim = claim(lab_name(number));
    venue.block = kFirstSharedBlock + number;
    if (venue.claim) return Ok{};
  }
  return fail("{} labs are running already", kMostLabs);
}

Cores choose_cores(const FleetSpec& fleet, const Options& options) {
  return options.pin ? Cores::pin(daemons_of(fleet), fleet) : Cores();
}

// The logs of a run that failed are worth more than a clean /tmp.
std::string keep_logs(const fs::path& from) {
  const Result<fs::path> kept = make_temporary_folder("perch-lab-logs");
  if (!kept) return "";
  std::error_code error;
  fs::rename(from, *kept, error);
  return fmt::format("The nodes' logs are in {}", kept->string());
}

Result<Evidence> play(const Plan& plan, const Layout& layout, const Machine& machine,
                      const ConductOptions& conducting) {
  Result<std::unique_ptr<Part>> part = Part::open(plan, layout, machine, 0);
  if (!part) return part.error();
  if (Result<> on = (*part)->switch_on(); !on) return on.error();
  Evidence evidence{conduct(plan, layout, **part, conducting)};
  evidence.add((*part)->record());
  return evidence;
}

void print_nodes(const Layout& layout, uint32_t lab, const fs::path& context) {
  say("\n  {:<22} {:<11} {:<8} {:<6} ADDRESS", "NODE", "ROLE", "RACK", "STATE");
  for (const NodeName node : daemons_of(layout.fleet())) {
    say("  {:<22} {:<11} rack-{:<3} {:<6} {}", to_string(node), to_string(node.role),
        rack_of(layout.fleet(), node), "up", layout.address_of(node));
  }
  const fs::path perch = fs::proximate(fs::read_symlink("/proc/self/exe").replace_filename("perch"));
  say("\nLab {0} is up and under load. Ctrl-C or `perch-lab down {0}` stops it and prints the verdict. "
      "Try:\n",
      lab);
  say("  export PERCH_CONFIG={}", context.string());
  say("  {0} status && {0} drain {1}host-0", (fs::path(".") / perch).string(),
      layout.fleet().sites > 1 ? "site-0/" : "");
  say("\nThe web page is on port {} of each controller, by HTTPS; sign in with that file. docs/web.md says "
      "how a browser comes to trust it.",
      security::kApiPort);
}

int play_and_judge(const Plan& plan, const Layout& layout, Venue venue, const Options& options,
                   ConductOptions conducting) {
  const Result<std::unique_ptr<Workspace>> workspace = Workspace::create();
  if (!workspace) return give_up(workspace.error());
  const fs::path& scratch = (*workspace)->scratch();
  const fs::path logs = options.logs.empty() ? scratch / "logs" : options.logs;
  if (std::error_code error; !fs::create_directories(logs, error) && error) {
    return give_up(fail("cannot create {}: {}", logs.string(), error.message()));
  }
  const FleetSpec& fleet = layout.fleet();
  say("{}, seed {}: {}{} controllers, {} I/O nodes and {} hosts, {}.", plan.scenario().name,
      plan.scenario().seed, fleet.sites > 1 ? fmt::format("{} sites of ", fleet.sites) : "",
      fleet.controllers, fleet.io_nodes, fleet.hosts, venue.cores.describe());
  catch_interrupts();
  venue.cores.confine_lab();
  const FleetKeys keys = make_keys(fleet, options.insecure);
  conducting.sites = admin_contexts(layout, keys);
  if (conducting.leave_running) {
    conducting.at_zero = [&, context = write_fleet_file(conducting.sites, scratch)] {
      print_nodes(layout, venue.block - kFirstSharedBlock, context);
    };
  }
  const Machine machine{.workspace = **workspace,
                        .cores = std::move(venue.cores),
                        .logs = logs,
                        .data = scratch,
                        .separate_controllers = venue.separate_controllers,
                        .keys = keys,
                        .linger = plan.scenario().lab.linger};
  const Result<Evidence> evidence = play(plan, layout, machine, conducting);
  if (!evidence) return give_up(evidence.error());

  const Report report = judge(plan, *evidence);
  const bool keep =
      report["ok"] == false && options.logs.empty() && !conducting.leave_running && !interrupted();
  return conclude(report, options, keep ? keep_logs(logs) : "");
}

Plan plan_for(const Scenario& scenario, const Options& options) {
  return {scenario,
          std::min(options.shards != 0 ? options.shards : Plan::shards_wanted(scenario), kMostShards)};
}

// Its command line has a zero after each word.
bool was_started_with(pid_t lab, const fs::path& file) {
  return read_text(fmt::format("/proc/{}/cmdline", lab)).find(file.filename().string() + '\0') !=
         std::string::npos;
}

}  // namespace

int run(const Scenario& scenario, const Options& options) {
  const bool has_cards = scenario.fleet.port == IoPort::xdp;
  if (const Result<> permitted = has_cards ? ebpf::Object::check_permitted() : Ok{}; !permitted)
    return give_up(fail("`port: xdp` needs root, and BPF: {}", permitted.error().message));
  Venue venue{choose_cores(scenario.fleet, options)};  // first, since claims are per network
  venue.separate_controllers = std::ranges::any_of(scenario.steps, is_network_fault);
  if (const Result<> entered = enter_own_network(); !entered) {
    if (venue.separate_controllers || has_cards)
      return give_up(fail("{}; partitions, loss and `port: xdp` need one", entered.error().message));
    if (const Result<> claimed = claim_block(venue); !claimed) return give_up(claimed.error());
  }
  const Plan plan = plan_for(scenario, options);
  Layout layout = Layout::on_loopback(plan.scenario().fleet, plan.shards(), venue.block);
  if (plan.shards() > kFewShards && !venue.separate_controllers) layout.join_switches();
  return play_and_judge(plan, layout, std::move(venue), options, {options.sample});
}

int up(Scenario scenario, const Options& options) {
  if (scenario.fleet.port == IoPort::xdp)
    return give_up(fail("`up` stays on this machine's loopback, so `port: xdp` is only for `run`"),
                   kBadInput);
  // What happens is up to the person, whose edits the lab must not overwrite.
  scenario.steps.clear();
  scenario.expectations.clear();
  scenario.load.config_changes_per_s = 0;

  Venue venue{choose_cores(scenario.fleet, options)};
  if (const Result<> claimed = claim_block(venue); !claimed) return give_up(claimed.error());
  const Plan plan = plan_for(scenario, options);
  const Layout layout = Layout::on_loopback(plan.scenario().fleet, plan.shards(), venue.block);
  return play_and_judge(plan, layout, std::move(venue), options,
                        {.sample = std::max(options.sample, kProbedWhileUp), .leave_running = true});
}

int down(const std::string& which) {
  std::map<uint32_t, pid_t> labs;
  for (uint32_t number = 1; number <= kMostLabs; ++number) {
    const std::optional<pid_t> lab = holder_of(lab_name(number));
    if (lab && (which.empty() || which == std::to_string(number) ||
                (which.ends_with(".yaml") && was_started_with(*lab, which))))
      labs[number] = *lab;
  }
  if (labs.empty()) {
    say("No {}lab is up.", which.empty() ? "" : "such ");
    return kHeld;
  }
  const auto [number, pid] = *labs.begin();
  if (labs.size() > 1) {
    return give_up(fail("{} labs are up; say which, as in `perch-lab down {}`", labs.size(), number),
                   kBadInput);
  }
  if (pid <= 0 || ::kill(pid, SIGTERM) != 0) return give_up(runtime::system_failure("cannot stop it"));
  const auto gone = [name = lab_name(number), pid = pid] { return holder_of(name) != pid; };
  if (!wait_for(gone, 60s, 100ms)) return give_up(fail("lab {} (process {}) does not stop", number, pid));
  say("Lab {} is down.", number);
  return kHeld;
}

}  // namespace perch::lab
