// perch patch. In each site, the hosts, the I/O nodes and then the controllers, a few at a time; or all
// three roles, a rack at a time.
//
// All that keeps it safe is asked of the site just before it is relied on: that a drain is done, and that
// every other controller votes. The log only saves it from doing a node twice. docs/patching.md has the rest.

#include <atomic>
#include <deque>
#include <future>

#include <fmt/ranges.h>
#include <unistd.h>

#include "cli/commands.h"
#include "cli/operating/draining.h"
#include "cli/operating/patch_log.h"
#include "cli/operating/patch_waves.h"
#include "cli/operating/promises.h"
#include "cli/operating/shell.h"
#include "cli/operating/site_claim.h"
#include "cli/output.h"
#include "cli/seeing/interrupt.h"

namespace perch::cli {
namespace {

using Stage = PatchLog::Stage;

// From the end of a command that has asked for a reboot until the shutdown has stopped perchd.
constexpr Duration kRebootTakesHold = 10s;

std::string listed(const Names& names) { return fmt::to_string(fmt::join(names, " ")); }

bool is_up(const Json& node) { return node.at("state") == "up"; }

bool is_ready_for_command(const Json& node) {
  return is_up(node) && (node.at("role") == "controller" || text_at(node, "drain/state") == "done");
}

// Over all the sites, and shared by their threads.
struct Tally {
  size_t total = 0;
  std::atomic<size_t> done = 0;
  size_t done_before = 0;
  Progress stopwatch{0};
  std::atomic<Duration> spent{};      // on those done in this run
  std::atomic<bool> stopped = false;  // what has stopped one site may be wrong with the patch itself
  Interrupt interrupt;

  [[nodiscard]] std::string time_left() const {
    if (done == done_before) return "";
    const double left_s = to_seconds(spent.load()) / static_cast<double>(done - done_before) *
                          static_cast<double>(total - done);
    return fmt::format("; about {} left", format_duration(std::max(
                                              left_s - to_seconds(stopwatch.elapsed() - spent.load()), 1.0)));
  }
};

std::string where_we_run() {
  std::array<char, 65> name{};
  gethostname(name.data(), name.size() - 1);
  return fmt::format("process {} on {}", getpid(), name.data());
}

class SitePatch {
 public:
  SitePatch(const Arguments& arguments, Site& site, PatchLog& log, Tally& tally, PatchReport& report)
      : arguments_(arguments),
        options_(arguments.patch),
        site_(site),
        client_(site.client),
        log_(log),
        tally_(tally),
        claim_(client_, log.id(), where_we_run()),
        report_(report),
        promises_(client_, options_.allowed_resets, report) {}

  SitePatch(const SitePatch&) = delete;

  // A command that has succeeded, or still runs, is going to restart its node, whatever has stopped us.
  ~SitePatch() {
    if (log_.awaits_restart(site_.name()) || has_earlier_command_) claim_.keep();
  }

  void run() {
    try {
      patch_site();
    } catch (const Failure&) {
      if (!report_.site.empty()) log_.record(report_);
      if (!report_.site.empty()) add_moves_so_far();
      throw;
    }
  }

 private:
  void add_moves_so_far() {
    try {
      report_.moves = std::max(count_moves(), report_.moves_before) - report_.moves_before;
    } catch (const Failure& failure) {
      fmt::print(stderr, "{}: its moves are not counted: {}\n", site_.name(), failure.message);
    }
  }

  void patch_site() {
    for (const std::string& name : site_.left_out) refuse_if_restart_is_due(name);
    for (const std::string& name : site_.excused) promises_.excuse(name);
    // What an earlier run took away comes back before anything else is taken.
    for (const Json& node : site_.nodes) {
      if (is_away(node.at("name"))) promises_.excuse(node.at("name"));
    }
    const std::optional<PatchReport> earlier = log_.find_report(site_.name());
    report_ = earlier ? *earlier : PatchReport{.site = site_.name(), .moves_before = count_moves()};
    wait_for_earlier_commands();
    options_.by_rack() ? patch_by_rack() : patch_by_role();
    const auto is_done = [&](const Json& node) { return entry(node.at("name")).stage == Stage::done; };
    if (!std::ranges::all_of(site_.nodes, is_done)) return;  // another site has stopped
    refill();
    report_.moves = std::max(count_moves(), report_.moves_before) - report_.moves_before;
    log_.record(report_);
    claim_.finish();
  }

  uint64_t count_moves() { return client_.get("/v1/moves").value("moves", uint64_t{0}); }

  void patch_by_role() {
    for (const char* role : {"host", "io", "controller"}) patch(waiting(role, true));
    // Left drained, an I/O node could mean no standby for as long as the hosts take.
    for (const Json& node : site_.nodes) {
      while (!tally_.stopped && is_left_drained(node) && entry(node.at("name")).stage != Stage::done)
        patch_next_batch(node.at("role"));
    }
    for (const char* role : {"host", "io", "controller"}) {
      while (!tally_.stopped && !waiting(role, false).empty()) patch_next_batch(role);
    }
  }

  void patch_next_batch(const std::string& role) {
    Names left = waiting(role, false);
    const Names batch = next_batch(role, left);
    left.erase(left.begin(), left.begin() + std::ssize(batch));
    left.resize(std::min(left.size(), batch.size()));
    patch(batch, left);
  }

  void patch_by_rack() {
    std::vector<Names> waves = rack_waves(site_);
    for (Names& wave : waves) {
      std::erase_if(wave, [&](const std::string& node) { return entry(node).stage == Stage::done; });
      for (const std::string& node : wave) promises_.tolerate_failure_of(node);
    }
    for (Names& wave : waves) {
      const auto away = std::ranges::stable_partition(wave, [&](const auto& node) { return !is_away(node); });
      patch(Names(away.begin(), away.end()));
      wave.erase(away.begin(), away.end());
    }
    std::erase(waves, Names());
    wait_until_all_is_well();
    for (const Names& wave : waves) require_room_without(wave);
    for (size_t i = 0; i < waves.size() && !tally_.stopped; ++i) {
      wait_until_all_is_well();
      require_room_without(waves[i]);
      if (const Names nodes = drainable(site_, waves[i]); !nodes.empty()) wait_until_drainable(nodes);
      patch(waves[i], i + 1 < waves.size() ? waves[i + 1] : Names());
    }
  }

  void require_room_without(const Names& wave) {
    if (options_.allow_short) return;
    if (const std::string text = shortages(site_, wave); !text.empty())
      give_up(Cause::failed,
              "the site has no room to lose a rack meanwhile{}\nPatch by node, or give --allow-short.", text);
  }

  [[nodiscard]] PatchLog::Entry entry(const std::string& node) const { return log_.find(site_.name(), node); }
  [[nodiscard]] bool is_away(const std::string& node) const {
    return entry(node).stage != Stage::untouched && entry(node).stage != Stage::done;
  }

  bool is_controller_yet_to_restart(const std::string& name) {
    const Json node = client_.get(node_path(name));
    return node.at("role") == "controller" && is_up(node) &&
           node.at("incarnation") == entry(name).incarnation;
  }

  // A controller has no drain that would tell this patch, or the next, not to count on it.
  void refuse_if_restart_is_due(const std::string& skipped) {
    if (entry(skipped).stage == Stage::command_succeeded && is_controller_yet_to_restart(skipped))
      give_up(Cause::failed,
              "the command may yet restart {0}; do not leave {0} out, or restart it yourself first", skipped);
  }

  // A node that is unheard may only have stalled. One that is skipped matters only if it is a controller, and
  // if it is down, only to the other controllers.
  bool is_past_its_restart(const std::string& name, bool is_skipped) {
    const Json node = client_.get(node_path(name));
    if (is_skipped && node.at("role") != "controller") return true;
    if (is_up(node)) return node.at("incarnation") != entry(name).incarnation;
    return is_skipped && waiting("controller", true).empty() && waiting("controller", false).empty();
  }

  // One that went on beside its repetition would restart its node after that has been called patched. A host
  // or an I/O node that is left out stays drained, and so may restart at any time.
  void wait_for_earlier_commands() {
    Names names = site_.left_out;
    for (const Json& node : site_.nodes) names.push_back(node.at("name"));
    for (const std::string& name : names) {
      const std::string command = entry(name).command;
      const std::optional<pid_t> process = process_of_command(command);
      if (!process) continue;
      has_earlier_command_ = true;
      if (has(site_.left_out, name) && client_.get(node_path(name)).at("role") != "controller") continue;
      wait_until(fmt::format("the earlier command for {}, process {}, to end", name, *process),
                 [&] { return !process_of_command(command); });
    }
    for (const std::string& name : names) {
      // Nobody saw how its command ended, so that may have succeeded; or nobody else will wait for it.
      const bool is_skipped = has(site_.left_out, name);
      const bool may_restart = entry(name).stage == Stage::taken
                                   ? !entry(name).incarnation.empty()
                                   : is_skipped && entry(name).stage == Stage::command_succeeded;
      if (!may_restart) continue;
      has_earlier_command_ = true;
      wait_until(name + " to restart after its earlier command (if that has failed, restart it yourself)",
                 [&] { return is_past_its_restart(name, is_skipped); });
    }
    has_earlier_command_ = false;
  }

  [[nodiscard]] Names waiting(const std::string& role, bool away) const {
    Names names;
    for (const Json& node : site_.nodes) {
      const std::string name = node.at("name");
      if (node.at("role") == role && entry(name).stage != Stage::done && is_away(name) == away)
        names.push_back(name);
    }
    return names;
  }

  // Two I/O nodes stay in service if the site has more, so that every customer keeps a standby gate.
  size_t most_at_once(const std::string& role) {
    if (role != "io") return role == "controller" ? 1 : options_.at_once;
    const Json nodes = client_.get("/v1/nodes").at("nodes");
    const auto in_service = std::ranges::count_if(nodes, [](const Json& node) {
      return node.at("role") == "io" && node.at("state") == "up" && !node.contains("drain");
    });
    return std::min<size_t>(options_.at_once, std::max<ptrdiff_t>(in_service - 2, 1));
  }

  // As many as the others can stand in for.
  Names next_batch(const std::string& role, Names names) {
    wait_until_all_is_well();
    names.resize(std::min(names.size(), most_at_once(role)));
    if (role == "controller") return names;
    while (names.size() > 1 && count_in(rehearse(names), "blocked") != 0) names.pop_back();
    if (names.size() == 1) wait_until_drainable(names);
    return names;
  }

  Json rehearse(const Names& nodes) {
    return begin_drains(client_, {{"nodes", nodes}, {"for_patch", true}}, /*dry_run=*/true);
  }

  void wait_until_drainable(const Names& nodes) {
    Json drains;
    const Duration give_up_at = tally_.stopwatch.elapsed() + kBlockedForGood;
    wait_until("a place for the customers of " + listed(nodes), [&] {
      drains = rehearse(nodes);
      return count_in(drains, "blocked") == 0 || (tally_.stopwatch.elapsed() >= give_up_at && !is_held_up());
    });
    if (count_in(drains, "blocked") != 0)
      give_up(Cause::failed, "{} cannot be drained{}", listed(nodes), blockers(drains));
  }

  // By the failure of a node that it has not touched, which may also block a drain for as long as it lasts.
  bool is_held_up() { return options_.by_rack() && !promises_.check(); }

  // The leader prepares the drain of `next` meanwhile.
  void patch(const Names& nodes, const Names& next = {}) {
    if (nodes.empty()) return;
    stop_if_told();
    claim_.renew();
    Names to_run;
    for (const std::string& node : nodes) {
      if (entry(node).stage == Stage::untouched)
        record(node, {Stage::taken, "", client_.get(node_path(node)).contains("drain")});
      if (entry(node).stage == Stage::taken) to_run.push_back(node);
    }
    if (!to_run.empty()) {
      std::vector<Json> before;
      // A command may return before its node does, so a restart shows only as the end of a known process.
      // A node that is down is about to come back from some earlier restart, as after a failed command.
      // Until its command is announced, anybody may undrain it.
      while (before.empty() || !std::ranges::all_of(before, is_ready_for_command)) {
        for (const std::string& node : to_run) {
          wait_until(node + " to be up, so that its command can be run",
                     [&] { return is_up(client_.get(node_path(node))); });
        }
        const Names to_drain = drainable(site_, to_run);
        if (!to_drain.empty()) drain(to_drain, drainable(site_, next));
        if (to_drain != to_run) wait_for_other_controllers(to_run);
        stop_if_told();
        claim_.announce_commands(to_run);
        before.clear();
        for (const std::string& node : to_run) before.push_back(client_.get(node_path(node)));
      }
      run_commands(to_run, before);
    }
    if (drainable(site_, nodes) != nodes) wait_for_pending_reboots(nodes);
    for (const std::string& node : nodes) wait_for_return(node);
    claim_.renew();
    // The leader knows whose each drain is by now, and ends only the patch's.
    if (const Names drained = drainable(site_, nodes); !drained.empty())
      client_.post("/v1/undrain", Json{{"nodes", drained}, {"for_patch", true}}.dump());
    ++report_.waves;
    log_.record(report_);
    for (const std::string& node : nodes) {
      record(node, {Stage::done, "", entry(node).was_drained});
      ++tally_.done;
      if (!arguments_.json) fmt::print("{} {} is patched\n", site_.name(), node);
    }
    tally_.spent = tally_.stopwatch.elapsed();
  }

  // ---- The steps

  void drain(const Names& nodes, const Names& next) {
    Json request{{"nodes", nodes}, {"for_patch", true}};
    if (!next.empty()) request["next"] = next;
    for (const Json& node : site_.nodes) {
      if (node.at("role") != "controller" && entry(node.at("name")).stage == Stage::done)
        request["toward"].push_back(node.at("name"));
    }
    Json drains = begin_drains(client_, request, /*dry_run=*/false);
    wait_until_drained(nodes, drains);
    wait_until_all_is_well();
    // A drained host is used again by a customer that has no other.
    wait_until_drained(nodes, drains, /*again=*/true);
  }

  void wait_until_drained(const Names& nodes, Json& drains, bool again = false) {
    Progress progress(arguments_.timeout_s, tally_.stopwatch);
    const auto on_news = [&] {
      if (!again || count_in(drains, "done") != drains.size()) watch(progress, "draining " + listed(nodes));
    };
    while (wait_for_drains(client_, progress, nodes, drains, on_news) &&
           count_in(drains, "done") != drains.size() && is_held_up()) {
      wait_until_all_is_well();
    }
    if (count_in(drains, "done") != drains.size())
      give_up(Cause::failed, "the drain of {} did not finish{}", listed(nodes), blockers(drains));
    // Whether a lost session stops the patch is for the promises to say, by --allow-resets.
    if (const std::string lost = lost_sessions(drains); again && !lost.empty())
      fmt::print(stderr, "customers have lost sessions{}\n", lost);
    if (const std::string doubts = untested(drains); again && !doubts.empty())
      fmt::print(stderr, "untested{}\n", doubts);
  }

  void wait_for_other_controllers(const Names& nodes) {
    wait_until("every controller but " + listed(nodes) + " to vote", [&] {
      const Json all = client_.get("/v1/nodes").at("nodes");
      return std::ranges::all_of(
          all, [&](const Json& node) { return node.value("voting", true) || has(nodes, node.at("name")); });
    });
  }

  void run_commands(const Names& nodes, const std::vector<Json>& before) {
    claim_.renew();
    std::deque<ShellCommand> commands;
    for (const Json& node : before) {
      promises_.excuse(node.at("name"));
      commands.emplace_back(options_.command,
                            std::map<std::string, std::string>{{"node", node.at("name")},
                                                               {"address", node.at("address")},
                                                               {"role", node.at("role")},
                                                               {"site", site_.name()}});
      record(node.at("name"), {Stage::taken, text_at(node, "incarnation"), entry(node.at("name")).was_drained,
                               commands.back().id()});
    }
    std::optional<Failure> failure = wait_for_commands(nodes, commands);
    for (size_t i = 0; i < nodes.size(); ++i) {
      const std::optional<int> status = commands[i].exit_status();
      if (!status) claim_.keep();
      if (status.value_or(0) != 0) record(nodes[i], {Stage::taken, "", entry(nodes[i]).was_drained});
      if (status == 0) {
        record(nodes[i],
               {Stage::command_succeeded, text_at(before[i], "incarnation"), entry(nodes[i]).was_drained});
      } else if (!failure) {
        failure = {.message =
                       fmt::format("the command for {} {}", nodes[i],
                                   status ? fmt::format("exited with {}", *status) : "is still running")};
      }
    }
    if (failure) throw *failure;
  }

  // Sees them out even if a promise breaks meanwhile, and returns that.
  std::optional<Failure> wait_for_commands(const Names& nodes, std::deque<ShellCommand>& commands) {
    std::optional<Failure> broken;
    Progress progress(arguments_.timeout_s, tally_.stopwatch);
    progress.wait([&] {
      try {
        broken ? claim_.renew_now_and_then() : watch(progress, "running the command for " + listed(nodes));
      } catch (const Failure& failure) {
        if (failure.cause != Cause::refused && !broken) broken = failure;
      }
      return std::ranges::all_of(commands,
                                 [](ShellCommand& command) { return command.exit_status().has_value(); });
    });
    return broken;
  }

  // A controller that is back soon after its command may have been restarted by an upgrade of its packages,
  // with the reboot yet to come. Were the next one taken meanwhile, the site would lose its majority.
  void wait_for_pending_reboots(const Names& nodes) {
    Progress progress(to_seconds(kRebootTakesHold), tally_.stopwatch);
    progress.wait([&] {
      watch(progress, "allowing for a reboot of " + listed(nodes));
      return false;
    });
  }

  void wait_for_return(const std::string& name) {
    wait_until(name + " to return as a new process", [&] {
      const Json node = client_.get(node_path(name));
      return is_up(node) && node.at("incarnation") != entry(name).incarnation && node.value("voting", true);
    });
    wait_until(name + " to load the RPKI's data",
               [&] { return !client_.get(node_path(name)).contains("loading_rpki"); });
    promises_.expect(name);
    wait_until(name + " to have a session to the EVPN fabric",
               [&] { return text_at(client_.get(node_path(name)), "evpn/established") != "0"; });
    const Json status = client_.get("/v1/status");
    for (const Json& problem : status.at("problems")) {
      if (problem.at("kind") == "incompatible_build" && has(problem.at("nodes").get<Names>(), name))
        give_up(Cause::failed, "{}; install a build that suits the site, then resume",
                text_at(problem, "message"));
    }
    if (site_.build.empty()) return;
    const auto build = [&] { return text_at(client_.get(node_path(name)), "build"); };
    wait_until(name + " to name its build", [&] { return !build().empty(); });
    if (build() != site_.build)
      give_up(Cause::failed, "{} has returned with build {}; install {} there, then resume", name, build(),
              site_.build);
  }

  // Each drain has filled the hosts that were patched before it, so little is left to move but to the last
  // ones.
  void refill() {
    wait_until_all_is_well();
    Names hosts;
    for (const Json& node : site_.nodes) {
      if (node.at("role") == "host" && !client_.get(node_path(text_at(node, "name"))).contains("drain"))
        hosts.push_back(node.at("name"));
    }
    Progress progress(arguments_.timeout_s, tally_.stopwatch);
    if (!hosts.empty())
      refill_hosts(client_, progress, hosts, [&] { watch(progress, "refilling the hosts"); });
    wait_until_all_is_well();
  }

  // ---- Waiting

  void wait_until_all_is_well() {
    wait_until("every customer to be served and protected", [this] { return promises_.check(); });
  }

  void wait_until(const std::string& what, const std::function<bool()>& done) {
    Progress progress(arguments_.timeout_s, tally_.stopwatch);
    const bool in_time = progress.wait([&] {
      try {
        if (done()) return true;
        watch(progress, "waiting for " + what);
      } catch (const Failure& failure) {
        // With one controller in the wave and another in a lost rack, there is no leader until one is back.
        if (!options_.by_rack() || failure.cause != Cause::refused) throw;
      }
      return false;
    });
    if (!in_time) give_up(Cause::failed, "waited {} s in vain for {}", arguments_.timeout_s, what);
  }

  void watch(Progress& progress, const std::string& step) {
    progress.show(tally_.done, tally_.total, fmt::format("{}: {}{}", site_.name(), step, tally_.time_left()));
    stop_if_told();
    claim_.renew_now_and_then();
    promises_.check_now_and_then();
    log_.record(report_);
  }

  // As for any other failure, commands that are running are seen out.
  void stop_if_told() const {
    if (tally_.interrupt.raised()) give_up(Cause::failed, "told to stop by a signal");
  }

  void record(const std::string& node, const PatchLog::Entry& entry) {
    log_.record(site_.name(), node, entry);
  }

  const Arguments& arguments_;
  const PatchArguments& options_;
  Site& site_;
  Client& client_;
  PatchLog& log_;
  Tally& tally_;
  SiteClaim claim_;
  PatchReport& report_;
  Promises promises_;
  bool has_earlier_command_ = false;
};

// An earlier run may have had another --to, or none.
void forget_nodes_of_other_builds(const Site& site, PatchLog& log) {
  if (site.build.empty()) return;
  for (const Json& node : site.nodes) {
    if (log.find(site.name(), node.at("name")).stage == Stage::done && text_at(node, "build") != site.build)
      log.record(site.name(), node.at("name"), {});
  }
}

// A line for each site that has stopped.
std::string patch_sites(const Arguments& arguments, std::vector<Site>& sites, PatchLog& log, Tally& tally,
                        std::vector<PatchReport>& reports) {
  std::atomic<size_t> next = 0;
  const auto work = [&]() -> std::string {
    for (size_t i = 0; !tally.stopped && (i = next++) < sites.size();) {
      try {
        SitePatch(arguments, sites[i], log, tally, reports[i]).run();
      } catch (const Failure& failure) {
        tally.stopped = true;
        return fmt::format("{}: {}\n", sites[i].name(), failure.message);
      } catch (...) {
        tally.stopped = true;
        throw;
      }
    }
    return "";
  };
  std::vector<std::future<std::string>> workers;
  while (workers.size() < std::min(arguments.patch.sites_at_once, sites.size()))
    workers.push_back(std::async(std::launch::async, work));
  std::string troubles;
  for (auto& worker : workers) troubles += worker.get();
  return troubles;
}

// Of the sites that were begun.
void print_reports(const Arguments& arguments, const std::vector<PatchReport>& reports, const Tally& tally) {
  Json list = Json::array();
  for (const PatchReport& report : reports) {
    if (report.site.empty()) continue;
    list.push_back(report_json(report));
    if (!arguments.json) fmt::print("{}", report_text(report));
  }
  std::fflush(stdout);  // before any error
  if (!arguments.json) return;
  print_json({{"patched", tally.done.load()},
              {"finished", !tally.stopped},
              {"took_s", to_seconds(tally.stopwatch.elapsed())},
              {"sites", list}});
}

}  // namespace

void patch(const Arguments& arguments) {
  std::vector<Site> sites = survey(arguments);
  if (arguments.dry_run) return list_steps(arguments, sites);

  PatchLog log(arguments.patch.log, arguments.patch.resume);
  Tally tally;
  std::set<std::string> names;
  for (const Site& site : sites) {
    names.insert(site.name());
    tally.total += site.nodes.size();
    forget_nodes_of_other_builds(site, log);
    for (const Json& node : site.nodes)
      tally.done += log.find(site.name(), node.at("name")).stage == Stage::done ? 1 : 0;
  }
  tally.done_before = tally.done;
  std::vector<PatchReport> reports(sites.size());
  if (const std::string troubles = patch_sites(arguments, sites, log, tally, reports); !troubles.empty()) {
    log.empty() ? log.remove() : print_reports(arguments, reports, tally);
    give_up(Cause::failed, "{}Stopped with {} of {} nodes patched. {}", troubles, tally.done.load(),
            tally.total,
            log.empty() ? "Nothing was touched."
                        : "What is drained stays so. To go on, repeat the command with --resume.");
  }
  if (const auto other = log.unfinished_site_beside(names)) {
    for (const std::string& name : names) log.forget(name);
    fmt::print(stderr, "{} is kept, as the patch of {} is unfinished\n", arguments.patch.log, *other);
  } else {
    log.remove();
  }
  print_reports(arguments, reports, tally);
  if (arguments.json) return;
  fmt::print("all {} nodes are patched ({})\n", tally.done.load(),
             format_duration(to_seconds(tally.stopwatch.elapsed())));
}

}  // namespace perch::cli
