// perch patch. In each site, the hosts, the I/O nodes and then the controllers, a few at a time.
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
#include "cli/operating/patch_survey.h"
#include "cli/operating/promises.h"
#include "cli/operating/shell.h"
#include "cli/operating/site_claim.h"
#include "cli/output.h"

namespace perch::cli {
namespace {

using Stage = PatchLog::Stage;

std::string listed(const Names& names) { return fmt::to_string(fmt::join(names, " ")); }

bool is_up(const Json& node) { return node.at("state") == "up"; }

bool is_ready_for_command(const Json& node) {
  return is_up(node) && (node.at("role") == "controller" || text_at(node, "drain/state") == "done");
}

// Controllers are patched last, and older ones cannot tell a patch's drains from others.
Json as_patch(const Json& request, const std::function<Json(const Json&)>& send) {
  Json marked = request;
  marked["for_patch"] = true;
  try {
    return send(marked);
  } catch (const Failure& failure) {
    if (failure.code != "invalid") throw;
    return send(request);
  }
}

// Over all the sites, and shared by their threads.
struct Tally {
  size_t total = 0;
  std::atomic<size_t> done = 0;
  size_t done_before = 0;
  Progress stopwatch{0};
  std::atomic<Duration> spent{};      // on those done in this run
  std::atomic<bool> stopped = false;  // what has stopped one site may be wrong with the patch itself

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
  SitePatch(const Arguments& arguments, Site& site, PatchLog& log, Tally& tally)
      : arguments_(arguments),
        options_(arguments.patch),
        site_(site),
        client_(site.client),
        log_(log),
        tally_(tally),
        claim_(client_, log.id(), where_we_run()),
        promises_(client_, options_.allowed_resets) {}

  SitePatch(const SitePatch&) = delete;

  // A command that has succeeded, or still runs, is going to restart its node, whatever has stopped us.
  ~SitePatch() {
    if (log_.awaits_restart(site_.name()) || has_earlier_command_) claim_.keep();
  }

  void run() {
    for (const std::string& name : site_.left_out) refuse_if_restart_is_due(name);
    for (const std::string& name : site_.excused) promises_.excuse(name);
    // What an earlier run took away comes back before anything else is taken.
    for (const Json& node : site_.nodes) {
      if (is_away(node.at("name"))) promises_.excuse(node.at("name"));
    }
    wait_for_earlier_commands();
    for (const char* role : {"host", "io", "controller"}) {
      if (const Names away = waiting(role, true); !away.empty()) patch(role, away);
    }
    for (const char* role : {"host", "io", "controller"}) {
      for (Names left; !(left = waiting(role, false)).empty();) {
        if (tally_.stopped) return;
        patch(role, next_batch(role, left));
      }
    }
    refill();
    claim_.finish();
  }

 private:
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
    Json drains;
    const auto can_be_drained = [&] {
      drains = as_patch({{"nodes", names}},
                        [&](const Json& body) { return begin_drains(client_, body, /*dry_run=*/true); });
      return count_in(drains, "blocked") == 0;
    };
    while (!can_be_drained()) {
      if (names.size() > 1) {
        names.pop_back();
        continue;
      }
      const Duration give_up_at = tally_.stopwatch.elapsed() + kBlockedForGood;
      wait_until("a place for the customers of " + names[0],
                 [&] { return can_be_drained() || tally_.stopwatch.elapsed() >= give_up_at; });
      if (count_in(drains, "blocked") == 0) break;
      give_up(Cause::failed, "{} cannot be drained{}", names[0], blockers(drains));
    }
    return names;
  }

  void patch(const std::string& role, const Names& nodes) {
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
        role == "controller" ? wait_for_other_controllers(to_run) : drain(to_run);
        claim_.announce_commands(to_run);
        before.clear();
        for (const std::string& node : to_run) before.push_back(client_.get(node_path(node)));
      }
      run_commands(to_run, before);
    }
    for (const std::string& node : nodes) wait_for_return(node);
    claim_.renew();
    for (const std::string& node : nodes) {
      if (role != "controller") undrain(node);
      record(node, {Stage::done, "", entry(node).was_drained});
      ++tally_.done;
      if (!arguments_.json) fmt::print("{} {} is patched\n", site_.name(), node);
    }
    tally_.spent = tally_.stopwatch.elapsed();
  }

  // ---- The steps

  void drain(const Names& nodes) {
    Json request{{"nodes", nodes}};
    for (const Json& node : site_.nodes) {
      if (node.at("role") == "host" && entry(node.at("name")).stage == Stage::done)
        request["toward"].push_back(node.at("name"));
    }
    Json drains =
        as_patch(request, [&](const Json& body) { return begin_drains(client_, body, /*dry_run=*/false); });
    wait_until_drained(nodes, drains);
    wait_until_all_is_well();
    // A drained host is used again by a customer that has no other.
    wait_until_drained(nodes, drains, /*again=*/true);
  }

  // The leader knows whose the drain is by now. Only one that is too old for that is spared the question.
  void undrain(const std::string& node) {
    as_patch({{"nodes", Names{node}}}, [&](const Json& body) {
      if (!body.contains("for_patch") && entry(node).was_drained) return Json();
      return client_.post("/v1/undrain", body.dump());
    });
  }

  void wait_until_drained(const Names& nodes, Json& drains, bool again = false) {
    Progress progress(arguments_.timeout_s, tally_.stopwatch);
    wait_for_drains(client_, progress, nodes, drains, [&] {
      if (!again || count_in(drains, "done") != drains.size()) watch(progress, "draining " + listed(nodes));
    });
    if (count_in(drains, "done") != drains.size())
      give_up(Cause::failed, "the drain of {} did not finish{}", listed(nodes), blockers(drains));
    // Whether a lost session stops the patch is for the promises to say, by --allow-resets.
    if (const std::string lost = lost_sessions(drains); again && !lost.empty())
      fmt::print(stderr, "customers have lost sessions{}\n", lost);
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

  void wait_for_return(const std::string& name) {
    wait_until(name + " to return as a new process", [&] {
      const Json node = client_.get(node_path(name));
      return is_up(node) && node.at("incarnation") != entry(name).incarnation && node.value("voting", true);
    });
    promises_.expect(name);
    const Json status = client_.get("/v1/status");
    for (const Json& problem : status.at("problems")) {
      if (problem.at("kind") == "incompatible_build" && has(problem.at("nodes").get<Names>(), name))
        give_up(Cause::failed, "{}; install a build that suits the site, then resume",
                text_at(problem, "message"));
    }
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
      if (done()) return true;
      watch(progress, "waiting for " + what);
      return false;
    });
    if (!in_time) give_up(Cause::failed, "waited {} s in vain for {}", arguments_.timeout_s, what);
  }

  void watch(Progress& progress, const std::string& step) {
    progress.show(tally_.done, tally_.total, fmt::format("{}: {}{}", site_.name(), step, tally_.time_left()));
    claim_.renew_now_and_then();
    promises_.check_now_and_then();
  }

  void record(const std::string& node, const PatchLog::Entry& entry) {
    log_.record(site_.name(), node, entry);
  }

  const Arguments& arguments_;
  const PatchArguments& options_;
  const Site& site_;
  Client& client_;
  PatchLog& log_;
  Tally& tally_;
  SiteClaim claim_;
  Promises promises_;
  bool has_earlier_command_ = false;
};

// A line for each site that has stopped.
std::string patch_sites(const Arguments& arguments, std::vector<Site>& sites, PatchLog& log, Tally& tally) {
  std::atomic<size_t> next = 0;
  const auto work = [&]() -> std::string {
    for (size_t i = 0; !tally.stopped && (i = next++) < sites.size();) {
      try {
        SitePatch(arguments, sites[i], log, tally).run();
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
    for (const Json& node : site.nodes)
      tally.done += log.find(site.name(), node.at("name")).stage == Stage::done ? 1 : 0;
  }
  tally.done_before = tally.done;
  if (const std::string troubles = patch_sites(arguments, sites, log, tally); !troubles.empty()) {
    if (log.empty()) log.remove();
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
  if (arguments.json)
    return print_json({{"patched", tally.done.load()}, {"took_s", to_seconds(tally.stopwatch.elapsed())}});
  fmt::print("all {} nodes are patched ({})\n", tally.done.load(),
             format_duration(to_seconds(tally.stopwatch.elapsed())));
}

}  // namespace perch::cli
