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
#include "cli/operating/window.h"
#include "cli/output.h"
#include "cli/seeing/interrupt.h"

namespace perch::cli {
namespace {

using Stage = PatchLog::Stage;

// From the end of a command that has asked for a reboot until the shutdown has stopped perchd.
constexpr Duration kRebootTakesHold = 10s;

// A wave may take this many times as long as the longest so far.
constexpr double kWaveMargin = 1.25;

// In good order. `outcome` is the report's.
[[noreturn]] void stop(const char* outcome, std::string reason) {
  throw Failure{.cause = Cause::stopped, .message = std::move(reason), .code = outcome};
}

void note_end(PatchReport& report, const Failure& failure) {
  report.outcome = failure.cause == Cause::stopped ? failure.code : "failed";
  report.reason = failure.message;
}

void list_nodes(PatchReport& report, const Site& site, const PatchLog& log) {
  report.patched = report.left = report.out_of_service = {};
  report.roles_left_out.clear();
  for (const Json& node : site.of_other_roles) report.roles_left_out.insert(text_at(node, "role"));
  Names names;
  for (const Json& node : site.nodes) names.push_back(node.at("name"));
  // Of the other roles, only those that an earlier run has touched belong to the patch.
  for (const std::string& name : site.left_out) {
    const auto is_it = [&](const Json& node) { return node.at("name") == name; };
    if (has(site.excused, name) || std::ranges::any_of(site.later, is_it) ||
        log.find(site.name(), name).stage != Stage::untouched)
      names.push_back(name);
  }
  for (const std::string& name : names) {
    const Stage stage = log.find(site.name(), name).stage;
    (stage == Stage::done ? report.patched : report.left).push_back(name);
    if (stage != Stage::done && stage != Stage::untouched) report.out_of_service.push_back(name);
  }
}

// A terminal may hang up, or the reader of a pipe end, while nodes are out of service. fmt::print would
// throw.
void go_on_if_stderr_fails() {
  const auto write_if_able = [](void*, const char* text, size_t size) {
    std::ignore = write(STDERR_FILENO, text, size);
    return static_cast<ssize_t>(size);
  };
  if (FILE* lenient = fopencookie(nullptr, "w", {.write = write_if_able})) {
    std::setvbuf(lenient, nullptr, _IONBF, 0);
    stderr = lenient;
  }
}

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
  std::optional<WallClock::time_point> until;
  std::atomic<double> longest_wave_s = 0;  // for a site that has timed none of its own

  [[nodiscard]] double window_left_s() const {
    return until ? to_seconds(*until - WallClock::now()) : std::numeric_limits<double>::infinity();
  }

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

enum class Task : uint8_t {
  recheck,  // only the soak and check of the wave that an earlier run has left unchecked
  patch,
};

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
        promises_(client_, options_.allowed_resets, report) {
    const uint64_t moves = count_moves();
    report_.moves_before = moves - std::min(moves, report_.moves);
  }

  SitePatch(const SitePatch&) = delete;

  // A command that has succeeded, or still runs, is going to restart its node, whatever has stopped us.
  ~SitePatch() {
    if (log_.awaits_restart(site_.name()) || has_earlier_command_) claim_.keep();
  }

  void run(Task task) {
    try {
      patch_site(task);
    } catch (const Failure& failure) {
      if (failure.cause != Cause::stopped) tally_.stopped = true;  // the report may take long to store
      note_end(report_, failure);
      close_report();
      throw;
    }
    close_report();
  }

 private:
  // What it is doing, which decides what may stop it.
  enum class Phase : uint8_t {
    between_waves,  // a signal, or the window's end
    draining,       // a signal, or too little time for the rest of the wave
    restarting,     // nothing: the nodes are seen back into service
    trying_out,     // a signal
  };

  void close_report() {
    report_.overran_s = has_taken_nodes_ ? std::max(-tally_.window_left_s(), 0.0) : 0;
    try {
      promises_.look_back();
      update_moves();
    } catch (const Failure& failure) {
      fmt::print(stderr, "{}: its report may lack the last moments: {}\n", site_.name(), failure.message);
    }
    try {
      publish_report();
    } catch (const Failure& failure) {
      fmt::print(stderr, "{}: its report is not stored: {}\n", site_.name(), failure.message);
    }
  }

  void note_report() {
    list_nodes(report_, site_, log_);
    claim_.set_report(brief_report_json(report_));
    log_.record(report_);
  }

  void publish_report() {
    note_report();
    claim_.renew();
  }

  void patch_site(Task task) {
    for (const std::string& name : site_.left_out) refuse_if_restart_is_due(name);
    for (const std::string& name : site_.excused) promises_.excuse(name);
    // What an earlier run took away comes back before anything else is taken.
    for (const Json& node : site_.nodes) {
      if (is_away(node.at("name"))) promises_.excuse(node.at("name"));
    }
    report_.outcome = "running";
    publish_report();
    try {
      wait_for_earlier_commands();
      forget_nodes_back_in_service();
      try_out();
      if (task == Task::recheck) {
        report_.outcome = "not_begun";
        report_.reason = "its last wave has now passed the soak and check, and it has not had its turn";
        return;
      }
      options_.by_rack() ? patch_by_rack() : patch_by_role();
    } catch (const Failure& failure) {
      if (failure.cause == Cause::stopped && has_taken_nodes_) refill_while_there_is_time();
      throw;
    }
    const auto is_done = [&](const Json& node) { return entry(node.at("name")).stage == Stage::done; };
    if (!std::ranges::all_of(site_.nodes, is_done)) stop("failed", "another site has stopped");
    phase_ = Phase::trying_out;
    wait_until_all_is_well();
    refill(site_.nodes);
    wait_until_all_is_well();
    report_.outcome = std::ranges::all_of(site_.later, is_done) ? "finished" : "racks_finished";
    claim_.finish();
  }

  uint64_t count_moves() { return client_.get("/v1/moves").value("moves", uint64_t{0}); }
  void update_moves() {
    report_.moves = std::max(count_moves(), report_.moves_before) - report_.moves_before;
  }

  void patch_by_role() {
    for (const char* role : {"host", "io"}) patch(waiting(role, true));
    for (const std::string& controller : waiting("controller", true)) patch({controller});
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
    for (const Json& node : site_.later) {
      if (entry(node.at("name")).stage == Stage::untouched) promises_.tolerate_failure_of(node.at("name"));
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

  // Somebody has undrained them since their commands failed. To take them again needs all the checks that it
  // does for any other node.
  void forget_nodes_back_in_service() {
    for (const Json& node : site_.nodes) {
      const std::string name = node.at("name");
      if (node.at("role") == "controller" || entry(name).stage != Stage::taken) continue;
      const Json present = client_.get(node_path(name));
      if (present.contains("drain")) continue;
      record(name, {});
      if (is_up(present)) promises_.expect(name);
    }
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
    const Duration began = tally_.stopwatch.elapsed();
    wait_until("a place for the customers of " + listed(nodes), [&] {
      drains = rehearse(nodes);
      return count_in(drains, "blocked") == 0 ||
             (tally_.stopwatch.elapsed() >= began + patience_with(drains) && !is_held_up());
    });
    if (count_in(drains, "blocked") != 0)
      give_up(Cause::failed, "{} cannot be drained{}", listed(nodes), blockers(drains));
  }

  // By the failure of a node that it has not touched, which may also block a drain for as long as it lasts.
  bool is_held_up() { return options_.by_rack() && !promises_.check(); }

  // The leader prepares the drain of `next` meanwhile.
  void patch(const Names& nodes, const Names& next = {}) {
    if (nodes.empty()) return;
    const Progress stopwatch(0);
    Names to_run = nodes;
    std::erase_if(to_run, [&](const auto& node) { return entry(node).stage == Stage::command_succeeded; });
    const bool is_whole = std::ranges::none_of(nodes, [&](const auto& node) { return is_away(node); });
    if (is_whole && tally_.stopped) stop("failed", "another site has stopped");
    const std::vector<Json> before = to_run.empty() ? std::vector<Json>() : take(to_run, next);
    phase_ = Phase::restarting;
    has_taken_nodes_ = true;
    report_.longest_drain_s = std::max(report_.longest_drain_s, to_seconds(stopwatch.elapsed()));
    if (!to_run.empty()) run_commands(to_run, before);
    if (drainable(site_, nodes) != nodes) wait_for_pending_reboots(nodes);
    for (const std::string& node : nodes) wait_for_return(node);
    undrain(nodes);
    ++report_.waves;
    if (options_.tries_out()) report_.unchecked.insert(report_.unchecked.end(), nodes.begin(), nodes.end());
    log_.record(report_);
    for (const std::string& node : nodes) {
      record(node, {Stage::done, "", entry(node).was_drained});
      ++tally_.done;
      // Not by fmt::print, which throws if nobody reads it.
      if (!arguments_.json) std::puts(fmt::format("{} {} is patched", site_.name(), node).c_str());
    }
    // What is left of an earlier run's wave says nothing of a whole one.
    if (is_whole) note_wave_time(to_seconds(stopwatch.elapsed()));
    note_report();
    try_out();
    if (is_whole) note_wave_time(to_seconds(stopwatch.elapsed()) - options_.soak_s);
    tally_.spent = tally_.stopwatch.elapsed();
  }

  // Makes them ready for their commands, and returns how they are then. If it is stopped, it gives back those
  // that were in service.
  std::vector<Json> take(const Names& nodes, const Names& next) {
    stop_if_told();
    require_time_for(nodes);
    phase_ = Phase::draining;
    Names from_service;
    for (const std::string& name : nodes) {
      if (entry(name).stage != Stage::untouched) continue;
      const Json node = client_.get(node_path(name));
      record(name, {Stage::taken, "", node.contains("drain")});
      if (!is_left_drained(node)) from_service.push_back(name);
    }
    publish_report();
    try {
      return prepare_for_commands(nodes, next);
    } catch (const Failure& failure) {
      if (failure.cause != Cause::stopped) throw;
      has_taken_nodes_ = true;
      undrain(from_service);
      for (const std::string& node : from_service) record(node, {});
      throw;
    }
  }

  // A command may return before its node does, so a restart shows only as the end of a known process. A node
  // that is down is about to come back from some earlier restart, as after a failed command. Until its
  // command is announced, anybody may undrain it.
  std::vector<Json> prepare_for_commands(const Names& nodes, const Names& next) {
    std::vector<Json> before;
    while (before.empty() || !std::ranges::all_of(before, is_ready_for_command)) {
      for (const std::string& node : nodes) {
        wait_until(node + " to be up, so that its command can be run",
                   [&] { return is_up(client_.get(node_path(node))); });
      }
      const Names to_drain = drainable(site_, nodes);
      if (!to_drain.empty()) drain(to_drain, drainable(site_, next));
      if (to_drain != nodes) wait_for_other_controllers(nodes);
      stop_if_told();
      phase_ = Phase::restarting;
      claim_.announce_commands(nodes);
      before.clear();
      for (const std::string& node : nodes) before.push_back(client_.get(node_path(node)));
    }
    return before;
  }

  // The leader knows whose each drain is by now, and ends only the patch's.
  void undrain(const Names& nodes) {
    claim_.renew();
    if (const Names drained = drainable(site_, nodes); !drained.empty())
      client_.post("/v1/undrain", Json{{"nodes", drained}, {"for_patch", true}}.dump());
  }

  // ---- The window

  void note_wave_time(double took_s) {
    report_.longest_wave_s = std::max(report_.longest_wave_s, took_s);
    tally_.longest_wave_s = std::max(tally_.longest_wave_s.load(), took_s);
  }

  void require_time_for(const Names& nodes) const {
    const double timed_s = report_.longest_wave_s > 0 ? report_.longest_wave_s : tally_.longest_wave_s.load();
    // Unless it is tried out, a wave ends with its hosts empty, and to refill them takes what a drain does.
    double needed_s = kWaveMargin * timed_s + (options_.tries_out() ? 0 : report_.longest_drain_s);
    if (drainable(site_, nodes) != nodes) needed_s += to_seconds(kRebootTakesHold);
    const bool is_guess = timed_s == 0 && options_.wave_time_s == 0;
    if (is_guess && arguments_.timeout_s == 0 && tally_.until) {
      stop("window_ended",
           "no wave has been timed yet, and with --timeout 0 one may take for ever; say with "
           "--wave-time how long it takes");
    }
    needed_s = std::max(needed_s, is_guess ? arguments_.timeout_s : options_.wave_time_s) + options_.soak_s;
    if (const double left_s = tally_.window_left_s(); needed_s > left_s) {
      stop("window_ended",
           fmt::format(
               "the wave of {} may take {}, and the window has {} left{}", listed(nodes),
               format_duration(needed_s), format_duration(left_s),
               is_guess ? "; no wave has been timed yet, so say with --wave-time if one takes less" : ""));
    }
  }

  // The nodes' customers have moved, so the hosts get their shares back. The leader goes on with that alone.
  void refill_while_there_is_time() {
    phase_ = Phase::between_waves;
    try {
      refill(site_.nodes);
    } catch (const Failure& failure) {
      if (failure.cause != Cause::stopped) throw;
    }
  }

  // ---- The soak and the check

  // Those of the last wave, which an earlier run may have patched. An empty host would prove nothing.
  void try_out() {
    std::vector<Json> nodes;
    Names names;
    for (const auto* known : {&site_.nodes, &site_.later}) {
      for (const Json& node : *known) {
        const std::string name = node.at("name");
        if (!has(report_.unchecked, name) || entry(name).stage != Stage::done) continue;
        nodes.push_back(node);
        names.push_back(name);
      }
    }
    if (options_.tries_out() && !nodes.empty()) {
      if (!has_taken_nodes_ && options_.soak_s >= tally_.window_left_s())
        stop("window_ended", "too little of the window is left for the soak and check of " + listed(names));
      has_taken_nodes_ = true;
      phase_ = Phase::trying_out;
      publish_report();
      wait_until_all_is_well();
      refill(nodes);
      if (options_.soak_s > 0) watch_for(options_.soak_s, "letting " + listed(names) + " soak");
      wait_until_all_is_well();
      if (options_.check) run_checks(nodes, names);
    }
    report_.unchecked.clear();
    phase_ = Phase::between_waves;
    promises_.note_interruptions();
    update_moves();
    publish_report();
  }

  // Once for the wave, or once for each node if that makes a difference to the command.
  void run_checks(const std::vector<Json>& nodes, const Names& names) {
    std::map<std::string, Names> commands;
    for (const Json& node : nodes)
      commands[filled_in(*options_.check, placeholders_of(site_, node, names))].push_back(node.at("name"));
    for (const auto& [text, checked] : commands) {
      ShellCommand command(text);
      wait_until("the check of " + listed(checked), [&] { return command.exit_status().has_value(); });
      if (command.exit_status() == 0) continue;
      stop_if_told();  // Ctrl-C reaches the command too
      give_up(Cause::failed, "the check of {} exited with {}", listed(checked), *command.exit_status());
    }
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
    // The run may be killed in the reboot, and the leader and the gates forget their pauses in it.
    promises_.note_interruptions();
    update_moves();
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
      return std::ranges::all_of(all, [&](const Json& node) {
        const std::string name = node.at("name");
        if (has(nodes, name)) return true;
        // An earlier run's command may be about to take its vote away.
        return node.value("voting", true) &&
               !(entry(name).stage == Stage::command_succeeded && is_controller_yet_to_restart(name));
      });
    });
  }

  void run_commands(const Names& nodes, const std::vector<Json>& before) {
    claim_.renew();
    std::deque<ShellCommand> commands;
    for (const Json& node : before) {
      promises_.excuse(node.at("name"));
      commands.emplace_back(filled_in(options_.command, placeholders_of(site_, node, nodes)));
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

  // Sees them out even if one fails or a promise breaks meanwhile, and returns the latter. The other sites
  // hear of either at once.
  std::optional<Failure> wait_for_commands(const Names& nodes, std::deque<ShellCommand>& commands) {
    std::optional<Failure> broken;
    Progress progress(arguments_.timeout_s, tally_.stopwatch);
    progress.wait([&] {
      try {
        broken ? claim_.renew_now_and_then() : watch(progress, "running the command for " + listed(nodes));
      } catch (const Failure& failure) {
        if (failure.cause != Cause::refused && !broken) broken = failure;
      }
      const auto has_failed = [](ShellCommand& command) { return command.exit_status().value_or(0) != 0; };
      if (broken || std::ranges::any_of(commands, has_failed)) tally_.stopped = true;
      return std::ranges::all_of(commands,
                                 [](ShellCommand& command) { return command.exit_status().has_value(); });
    });
    return broken;
  }

  // A controller that is back soon after its command may have been restarted by an upgrade of its packages,
  // with the reboot yet to come. Were the next one taken meanwhile, the site would lose its majority.
  void wait_for_pending_reboots(const Names& nodes) {
    watch_for(to_seconds(kRebootTakesHold), "allowing for a reboot of " + listed(nodes));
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
  void refill(const std::vector<Json>& nodes) {
    Names hosts;
    for (const Json& node : nodes) {
      if (node.at("role") != "host") continue;
      const Json present = client_.get(node_path(text_at(node, "name")));
      if (is_up(present) && !present.contains("drain")) hosts.push_back(node.at("name"));
    }
    Progress progress(arguments_.timeout_s, tally_.stopwatch);
    if (!hosts.empty())
      refill_hosts(client_, progress, hosts, [&] { watch(progress, "refilling the hosts"); });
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

  void watch_for(double seconds, const std::string& step) {
    Progress progress(seconds, tally_.stopwatch);
    progress.wait([&] {
      watch(progress, step);
      return false;
    });
  }

  void watch(Progress& progress, const std::string& step) {
    progress.show(tally_.done, tally_.total, fmt::format("{}: {}{}", site_.name(), step, tally_.time_left()));
    stop_if_told();
    claim_.renew_now_and_then();
    promises_.check_now_and_then();
    note_report();
  }

  void stop_if_told() const {
    if (phase_ == Phase::restarting) return;
    if (tally_.interrupt.raised()) stop("told_to_stop", "told to stop by a signal");
    if (phase_ == Phase::trying_out) return;
    const double rest_of_wave_s =
        std::max(report_.longest_wave_s - report_.longest_drain_s, 0.0) + options_.soak_s;
    if (phase_ == Phase::draining && tally_.window_left_s() <= rest_of_wave_s)
      stop("window_ended", "a wave was taken back, as its drain left too little of the window for the rest");
    if (tally_.window_left_s() <= 0) stop("window_ended", "the window has ended");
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
  Phase phase_ = Phase::between_waves;
  bool has_taken_nodes_ = false;  // in this run, if only to try them out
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

// --only does not take out of the patch what an earlier run has put into it.
void keep_roles_of_earlier_runs(Site& site, const PatchLog& log) {
  const PatchReport earlier = log.find_report(site.name()).value_or(PatchReport{});
  const auto chosen = std::ranges::stable_partition(site.of_other_roles, [&](const Json& node) {
    return !has(earlier.patched, node.at("name")) && !has(earlier.left, node.at("name"));
  });
  site.later.insert(site.later.end(), chosen.begin(), chosen.end());
  site.of_other_roles.erase(chosen.begin(), chosen.end());
}

// For a dry run, which neither locks the log nor writes to it.
void leave_out_nodes_done(std::vector<Site>& sites, const std::string& log_file) {
  const auto done = PatchLog::nodes_done_in(log_file);
  for (Site& site : sites) {
    std::erase_if(site.nodes, [&](const Json& node) {
      return done.contains({site.name(), text_at(node, "name")}) &&
             (site.build.empty() || text_at(node, "build") == site.build);
    });
  }
}

// A site that was not chosen must not be touched, so its wave cannot be checked again.
void refuse_if_unchecked_elsewhere(const std::vector<Site>& sites, const std::string& log_file) {
  for (const PatchReport& report : PatchLog::reports_in(log_file)) {
    if (report.unchecked.empty() || std::ranges::count(sites, report.site, &Site::name) != 0) continue;
    give_up(
        Cause::failed,
        "in {0}, {1} has yet to pass the soak and check, and nothing was touched; choose {0} too, or accept "
        "that wave by resuming there without them",
        report.site, listed(report.unchecked));
  }
}

// One that ended in a wave would leave its nodes drained.
void require_token_until(Site& site, WallClock::time_point until) {
  const std::time_t ends = site.client.get("/v1/whoami").value("expires_unix_s", std::time_t{0});
  if (ends != 0 && ends <= WallClock::to_time_t(until)) {
    give_up(Cause::failed, "your token for {} expires at {}, within the window; nothing was touched",
            site.name(), format_local_time(WallClock::from_time_t(ends)));
  }
}

// As it stands before this run has done anything.
PatchReport first_report(const Site& site, const PatchLog& log) {
  PatchReport report = log.find_report(site.name()).value_or(PatchReport{.site = site.name()});
  if (report.run++ == 0) report.began_unix_ms = WallClock::now().time_since_epoch() / 1ms;
  report.outcome = "not_begun";
  report.reason = "another site has stopped";
  report.overran_s = 0;
  list_nodes(report, site, log);
  return report;
}

void run_in_sites(Task task, const Arguments& arguments, std::vector<Site>& sites, PatchLog& log,
                  Tally& tally, std::vector<PatchReport>& reports) {
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    for (size_t i = 0; !tally.stopped && (i = next++) < sites.size();) {
      if (task == Task::recheck && reports[i].unchecked.empty()) continue;
      try {
        reports[i].reason.clear();
        SitePatch(arguments, sites[i], log, tally, reports[i]).run(task);
      } catch (const Failure& failure) {
        note_end(reports[i], failure);
      } catch (const std::exception& error) {
        note_end(reports[i], {.message = error.what()});
      }
      if (reports[i].outcome == "failed") tally.stopped = true;
    }
  };
  std::vector<std::future<void>> workers;
  while (workers.size() < std::min(arguments.patch.sites_at_once, sites.size()))
    workers.push_back(std::async(std::launch::async, work));
  for (auto& worker : workers) worker.get();
}

// A wave that has failed its check may show a fault of the patch itself, so no site goes on before all such
// waves have passed.
void patch_sites(const Arguments& arguments, std::vector<Site>& sites, PatchLog& log, Tally& tally,
                 std::vector<PatchReport>& reports) {
  if (sites.size() > 1 && arguments.patch.tries_out()) {
    run_in_sites(Task::recheck, arguments, sites, log, tally, reports);
    if (std::ranges::any_of(reports, [](const auto& report) { return report.outcome != "not_begun"; }))
      return;
  }
  run_in_sites(Task::patch, arguments, sites, log, tally, reports);
}

bool is_finished(const PatchReport& report) { return report.outcome == "finished"; }

void print_reports(const Arguments& arguments, const std::vector<PatchReport>& reports, const Tally& tally) {
  Json list = Json::array();
  for (const PatchReport& report : reports) {
    list.push_back(report_json(report));
    if (!arguments.json) fmt::print("{}", report_text(list.back()));
  }
  if (!arguments.json) return;
  print_json({{"patched", tally.done.load()},
              {"finished", std::ranges::all_of(reports, is_finished)},
              {"took_s", to_seconds(tally.stopwatch.elapsed())},
              {"sites", list}});
}

void fail_if_stopped(const std::vector<Site>& sites, const std::vector<PatchReport>& reports,
                     const PatchLog& log, const Tally& tally) {
  std::string troubles;
  bool has_nodes_out = false;
  for (size_t i = 0; const PatchReport& report : reports) {
    const Names& skipped = sites[i++].excused;
    if (!report.reason.empty() && report.outcome != "not_begun")
      troubles += fmt::format("{}: {}\n", report.site, report.reason);
    has_nodes_out |=
        std::ranges::any_of(report.out_of_service, [&](const auto& node) { return !has(skipped, node); });
  }
  if (troubles.empty()) return;
  if (!log.has_touched_a_node()) log.remove();
  give_up(tally.stopped || has_nodes_out ? Cause::failed : Cause::stopped,
          "{}Stopped with {} of {} nodes patched. {}{}", troubles, tally.done.load(), tally.total,
          has_nodes_out ? "What is drained stays so. " : "",
          log.has_touched_a_node() ? "To go on, repeat the command with --resume." : "Nothing was touched.");
}

void close_log(const Arguments& arguments, const std::vector<PatchReport>& reports, PatchLog& log) {
  std::set<std::string> names;
  for (const PatchReport& report : reports) names.insert(report.site);
  const auto other = log.unfinished_site_beside(names);
  if (!other) return log.remove();
  for (const std::string& name : names) log.forget(name);
  fmt::print(stderr, "{} is kept, as the patch of {} is unfinished\n", arguments.patch.log, *other);
}

}  // namespace

void patch(const Arguments& arguments) {
  const PatchArguments& options = arguments.patch;
  const auto until =
      options.until ? std::optional(parse_end_of_window(*options.until, WallClock::now())) : std::nullopt;
  std::vector<Site> sites = survey(arguments);
  if (until) {
    for (Site& site : sites) require_token_until(site, *until);
    fmt::print(stderr, "the window ends at {}, in {}\n", format_local_time(*until),
               format_duration(to_seconds(*until - WallClock::now())));
  }
  if (arguments.dry_run && options.resume) leave_out_nodes_done(sites, options.log);
  if (arguments.dry_run) return list_steps(arguments, sites, until ? format_local_time(*until) : "");

  go_on_if_stderr_fails();
  PatchLog log(options.log, options.resume);
  if (options.tries_out()) refuse_if_unchecked_elsewhere(sites, options.log);
  // What has failed in one site may be wrong with the patch itself, so that site comes first again.
  std::ranges::stable_partition(sites, [&](const Site& site) {
    const auto report = log.find_report(site.name());
    return report && !(report->unchecked.empty() && report->out_of_service.empty());
  });
  Tally tally{.until = until};
  std::vector<PatchReport> reports;
  for (Site& site : sites) {
    tally.total += site.nodes.size();
    keep_roles_of_earlier_runs(site, log);
    forget_nodes_of_other_builds(site, log);
    for (const Json& node : site.nodes)
      tally.done += log.find(site.name(), node.at("name")).stage == Stage::done ? 1 : 0;
    reports.push_back(first_report(site, log));
    tally.longest_wave_s = std::max(tally.longest_wave_s.load(), reports.back().longest_wave_s);
  }
  tally.done_before = tally.done;
  patch_sites(arguments, sites, log, tally, reports);
  print_reports(arguments, reports, tally);
  fail_if_stopped(sites, reports, log, tally);
  const bool has_racks_left = !std::ranges::all_of(reports, is_finished);
  if (!has_racks_left) close_log(arguments, reports, log);
  if (arguments.json) return;
  fmt::print("all {} nodes {}are patched ({}){}\n", tally.done.load(),
             !has_racks_left         ? ""
             : options.racks.empty() ? "of these roles "
                                     : "of these racks ",
             format_duration(to_seconds(tally.stopwatch.elapsed())),
             has_racks_left
                 ? fmt::format("; for the others, repeat the command with --resume, and another {} or none",
                               options.racks.empty() ? "--only" : "--rack")
                 : "");
}

}  // namespace perch::cli
