#include "daemon/roles.h"

#include <bit>
#include <csignal>
#include <fstream>

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/timex.h>

#include "base/random.h"
#include "daemon/api_server.h"
#include "daemon/controllers_watch.h"
#include "daemon/crash_guard.h"
#include "daemon/etcd/etcd_store.h"
#include "daemon/etcd/external.h"
#include "daemon/etcd/supervisor.h"
#include "daemon/memory_pools.h"
#include "daemon/metrics_server.h"
#include "daemon/notes_file.h"
#include "daemon/power_hook.h"
#include "daemon/revocation_watch.h"
#include "daemon/rpki_source.h"
#include "daemon/solos.h"
#include "daemon/token_files.h"
#include "fib/fib.h"
#include "host/host.h"
#include "io/io_node.h"
#include "offload/offload.h"
#include "proto/control.pb.h"
#include "runtime/event_loop.h"
#include "runtime/system.h"
#include "version/build_name.h"

namespace perch::daemon {
namespace {

using runtime::EventLoop;

constexpr Duration kResignWithin = 1s;  // after which the others would take over anyway
constexpr char kBootIdFile[] = "/proc/sys/kernel/random/boot_id";

// SIGTERM lets the node leave first, and SIGINT does not. A second SIGTERM ends the process at once.
class StopOnSignal {
 public:
  StopOnSignal(EventLoop& loop, Duration leave_within) {
    leave_within_ = leave_within;
    loop_ = &loop;
    struct sigaction action {};
    action.sa_flags = static_cast<int>(SA_RESTART | SA_RESETHAND);
    action.sa_handler = [](int signal) {
      EventLoop* running = loop_;
      if (running == nullptr) return;
      signal == SIGTERM ? running->stop_after_leaving(leave_within_) : running->stop();
    };
    for (const int signal : {SIGTERM, SIGINT}) sigaction(signal, &action, nullptr);
  }
  StopOnSignal(const StopOnSignal&) = delete;
  StopOnSignal& operator=(const StopOnSignal&) = delete;
  ~StopOnSignal() { loop_ = nullptr; }

 private:
  static inline std::atomic<EventLoop*> loop_;
  static inline std::atomic<Duration> leave_within_;
};

void prepare_process() {
  signal(SIGPIPE, SIG_IGN);
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

void secure(const NodeConfig& config, EventLoop& loop) {
  if (config.credentials) {
    loop.secure_streams(*config.credentials);
    spdlog::info("event=certificate expires={:%F}",
                 fmt::gmtime(config.credentials->expiry().time_since_epoch().count()));
  } else {
    spdlog::warn(
        "event=insecure cause=\"node.yaml says so; anybody who can reach this node can command it\"");
  }
}

// Never zero, which is nobody.
Incarnation draw_incarnation() { return Incarnation{runtime::random_bits() | 1}; }

std::vector<Endpoint> controllers_at(const NodeConfig& config, uint16_t port) {
  std::vector<Endpoint> endpoints;
  for (const controller::Peer& peer : config.controllers) endpoints.push_back({peer.address, port});
  return endpoints;
}

Endpoint own_endpoint(const NodeConfig& config) {
  return {config.address, config.solo_for == CustomerId{} ? config.port : config.solo_port};
}

int64_t certificate_ends_at(const NodeConfig& config) {
  return config.credentials ? config.credentials->expiry().time_since_epoch().count() : 0;
}

// Equal for the processes of one running kernel; zero if it is not known.
uint64_t kernel_id() {
  std::string boot_id;
  std::ifstream(kBootIdFile) >> boot_id;
  uint64_t hash = 0;
  for (const uint8_t byte : bytes_of(boot_id)) hash = mix(hash) + byte;
  return hash;
}

// One running kernel, and one network within it. Nodes on the loopback only play at being machines.
uint64_t machine_of(const NodeConfig& config) {
  const uint64_t kernel = kernel_id();
  struct stat network {};
  if (config.address.value >> 24 == 127 || kernel == 0 || stat("/proc/self/ns/net", &network) != 0) return 0;
  return mix(kernel + network.st_ino);
}

void limit_memory(const NodeConfig& config, node::Settings& settings) {
  const uint64_t kernel = kernel_id();
  const std::vector<MemoryPool> pools = find_memory_pools(kernel);
  const uint64_t allowed = std::ranges::min(pools, {}, &MemoryPool::bytes).bytes;
  const uint64_t configured = uint64_t{config.memory_mb} << 20;
  if (configured > allowed)
    spdlog::warn("event=memory_lowered memory_mb={} cause=\"the machine or the cgroup allows no more\"",
                 allowed >> 20);
  settings.is_memory_configured = configured != 0;
  settings.memory_bytes = configured != 0 ? std::min(configured, allowed) : allowed;
  if (kernel != 0) settings.memory_pools = pools;
}

node::Settings settings_for(const NodeConfig& config, Incarnation incarnation) {
  return {.self = {config.name, incarnation, own_endpoint(config)},
          .rack = config.rack,
          .machine = machine_of(config),
          .controllers = controllers_at(config, config.port),
          .formats = spoken_formats(config),
          .bundle_bytes = config.bundle_bytes,
          .linger = config.linger_us * 1us,
          .copy_bytes_per_s = uint64_t{config.copy_mb_per_s} * 1'000'000,
          .introducer = config.credentials,
          .certificate_ends_at = certificate_ends_at(config),
          .build = build_name(),
          .capacity_pps = config.capacity_pps,
          .notebook = config.solo_for == CustomerId{} ? open_notes_beside(config.file) : nullptr};
}

bool is_clock_synchronised() {
  timex state{};
  return ntp_adjtime(&state) >= 0 && (state.status & STA_UNSYNC) == 0;
}

controller::Options options_for(const NodeConfig& config, Incarnation incarnation, PowerHook& hook) {
  controller::Options options{
      .name = config.name,
      .rack = config.rack,
      .self = {config.address, config.port},
      .incarnation = incarnation,
      .seed = runtime::random_bits(),
      .controllers = config.controllers,
      .admin_token_hash = config.admin_token_sha256,
      .certificate_ends_at = certificate_ends_at(config),
      .build = build_name(),
      .wall_clock = [] { return std::time(nullptr); },
      .wall_clock_ms = [] { return std::chrono::system_clock::now().time_since_epoch() / 1ms; },
      .is_clock_synchronised = is_clock_synchronised};
  options.introducer = config.credentials;
  std::ifstream(kBootIdFile) >> options.boot_id;
  if (!config.power_status_command.empty()) options.power_status = std::bind_front(&PowerHook::ask, &hook);
  return options;
}

Result<> run_host(const NodeConfig& config, Incarnation incarnation, EventLoop& loop) {
  node::Settings settings = settings_for(config, incarnation);
  settings.take_new_controllers = watch_controllers(config.file, Role::host);
  limit_memory(config, settings);
  settings.resident_bytes = runtime::resident_bytes;
  settings.cpu_time = runtime::thread_cpu_time;
  settings.rpki = make_rpki_source(config.data_dir / "rpki", /*writes=*/config.solo_for == CustomerId{});
  settings.solo_for = config.solo_for;
  settings.previous_crash = take_previous_crash();
  if (settings.previous_crash)
    spdlog::error("event=crashed customer={}", raw(settings.previous_crash->customer));

  const bool is_solo = config.solo_for != CustomerId{};
  Solos solos(config.file, config.port);
  if (!is_solo) settings.run_solos = std::bind_front(&Solos::want, &solos);
  const auto host = host::make_host(settings, loop);
  guard_against_crashes(*host, incarnation, is_solo ? 1s : 0s);
  if (!is_solo) return MetricsServer::run(config, loop, *host);
  loop.run(*host);  // the port is its parent's
  return Ok{};
}

// The kernel takes it all at once, and it cannot grow.
size_t kernel_table_bytes(const NodeConfig& config) {
  if (config.fast_path_mb != 0) return size_t{config.fast_path_mb} << 20;
  const uint64_t allowed = std::ranges::min(find_memory_pools(kernel_id()), {}, &MemoryPool::bytes).bytes;
  return std::bit_floor(std::clamp<uint64_t>(allowed / 8 >> 20, offload::kLeastTableMegabytes,
                                             offload::kMostTableMegabytes))
         << 20;
}

// For which the calling thread has had a core, or waited for one.
Duration busy_time() {
  int64_t ran_ns = 0;
  int64_t waited_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> ran_ns >> waited_ns;
  return runtime::thread_cpu_time() + waited_ns * 1ns;
}

// Of the calling thread, since the last call.
std::function<double()> meter_of_busy_share() {
  return [busy = busy_time(), at = runtime::monotonic_now()]() mutable {
    const Duration busy_before = std::exchange(busy, busy_time());
    const Time before = std::exchange(at, runtime::monotonic_now());
    return to_seconds(busy - busy_before) / to_seconds(at - before);
  };
}

Result<> run_io_node(const NodeConfig& config, Incarnation incarnation, EventLoop& loop) {
  const auto offloaded = offload::Offload::start(
      {{config.address, config.vxlan_port}, loop.flow_ports(), kernel_table_bytes(config)}, config.fast_path);
  if (!offloaded) return offloaded.error();
  if (offloaded->hook() == offload::Hook::tc) loop.receive_singly();
  std::shared_ptr<fib::Fib> tables;
  if (const offload::GateProgram* program = offloaded->program()) {
    tables = std::make_shared<fib::Fib>(
        program->tables(), program->lanes(),
        std::bind_front(&offload::NextHopWatch::add_switch, offloaded->next_hops()), program->overflow());
  }
  node::Settings settings = settings_for(config, incarnation);
  settings.take_new_controllers = watch_controllers(config.file, Role::io);
  settings.cpu_time = runtime::thread_cpu_time;
  settings.fast_path = name_of(offloaded->hook());
  settings.fast_path_reason = offloaded->reason();
  spdlog::info("event=fast_path hook={} cause={:?}", settings.fast_path, settings.fast_path_reason);

  std::function<void()> on_control_round;
  settings.take_busy_share = meter_of_busy_share();
  if (tables) {
    settings.take_busy_share = [&offloaded, of_thread = meter_of_busy_share()] {
      const double thread = of_thread();
      return std::max(offloaded->queues()->busy_share(), offloaded->fault().empty() ? 0 : thread);
    };
    settings.is_kernel_overloaded = std::bind_front(&offload::QueueWatch::is_overloaded, offloaded->queues());
    on_control_round = [&loop] { loop.let_control_gather(); };
    settings.linger = std::max(settings.linger, runtime::kControlLinger);
    settings.note_arrival = std::bind_front(&offload::HookKeeper::note_arrival, offloaded->keeper());
    settings.fast_path_fault = [&offloaded] {
      offloaded->keeper()->review_arrivals();
      return offloaded->fault();
    };
    settings.set_source_ports =
        std::bind_front(&offload::NextHopWatch::set_source_ports, offloaded->next_hops());
  }
  // All the work of its hosts passes through it. With an equal share each, they would make more than it can
  // pass, and then send it again.
  runtime::ask_for_larger_share();
  return MetricsServer::run(config, loop,
                            *io::make_io_node(settings, loop, std::move(tables), on_control_round));
}

EtcdCluster cluster_of_controllers(const NodeConfig& config) {
  EtcdCluster cluster{.tls = etcd::own_tls(config),
                      .own_member = to_string(Endpoint{config.address, config.etcd_client_port})};
  for (const Endpoint member : controllers_at(config, config.etcd_client_port))
    cluster.endpoints.push_back(to_string(member));
  return cluster;
}

// How this controller stands with etcd, whoever runs that. Each may be called from any thread.
struct EtcdState {
  etcd::EtcdStore::Permit may_use;
  std::function<etcd::Standing()> standing;
  std::function<etcd::Warnings()> warnings = [] { return etcd::Warnings(); };
  etcd::Safeguards safeguards;
  etcd::Supervisor* supervisor = nullptr;
};

void take_nodes_for_witnesses(etcd::Supervisor& supervisor, controller::Options& options) {
  options.locate_in_log = [&supervisor](int64_t revision, proto::LogPosition& position) {
    const auto testimony = supervisor.testimony_for(revision);
    if (!testimony) return false;
    position.set_cluster(testimony->cluster);
    position.set_term(testimony->committed.first);
    position.set_index(testimony->committed.second);
    return true;
  };
  options.on_testimony = [&supervisor](const std::string& node, const proto::LogPosition& position) {
    supervisor.hear(node, {position.cluster(), {position.term(), position.index()}});
  };
}

Result<> run_controller(const NodeConfig& config, Incarnation incarnation, EventLoop& loop,
                        const EtcdState& state) {
  etcd::EtcdStore store(config.etcd.value_or(cluster_of_controllers(config)), loop, state.may_use,
                        state.safeguards);
  // A leader hears every node before it judges any, but not for so long that its heartbeat is late.
  loop.set_stream_slice(100ms);
  PowerHook hook(config.power_status_command, loop);
  controller::Options options = options_for(config, incarnation, hook);
  options.is_voting = [&] { return state.standing().state == etcd::State::voting; };
  options.etcd_problem = [&] { return state.standing().reason; };
  options.etcd_warnings = state.warnings;
  if (state.supervisor != nullptr) take_nodes_for_witnesses(*state.supervisor, options);
  if (config.credentials) {
    const auto files = open_token_files(config);
    if (!files) return files.error();
    options.token_files = *files;
  }
  controller::Controller controller(std::move(options), loop, store);

  const auto api =
      ApiServer::open({config.address, config.api_port}, config.credentials, [&](auto request, auto reply) {
        if (request.path == etcd::kStandingPath) {
          return reply(request.from_controller ? controller::Response{.body = to_json(state.standing())}
                                               : controller::forbidden("only controllers may ask this"));
        }
        controller::parse_body(request);
        loop.post([&controller, request = std::move(request), reply = std::move(reply)]() mutable {
          controller.handle(std::move(request), std::move(reply));
        });
      });
  if (!api) return api.error();
  return MetricsServer::run(config, loop, controller, [&](Metrics& metrics) {
    metrics.add({"etcd_voting", "Whether this controller's etcd member votes."},
                state.standing().state == etcd::State::voting);
  });
}

Result<> run_controller(const NodeConfig& config, Incarnation incarnation, EventLoop& loop) {
  if (config.etcd) {
    const etcd::ExternalCheck check(config);
    const auto standing = [&] {
      const std::string problem = check.problem();
      return etcd::Standing{config.name, problem.empty() ? etcd::State::voting : etcd::State::waiting,
                            problem.empty() ? check.strangers() : problem};
    };
    return run_controller(config, incarnation, loop,
                          {.may_use = [&](const std::string&) { return check.problem().empty(); },
                           .standing = standing,
                           .warnings = [&] { return check.warnings(); },
                           .safeguards = {.identity = [&] { return check.identity(); }}});
  }
  const auto supervisor = etcd::Supervisor::start(config);
  if (!supervisor) return supervisor.error();
  const auto may_use = [&](const std::string& member) {
    return (*supervisor)->has_enough_voters() &&
           (*supervisor)->trusts(Endpoint::parse(member).value_or(Endpoint{}).address);
  };
  const auto is_durable = [&](const etcd::pb::MemberListResponse& list) {
    (*supervisor)->note_commit(list.header());
    return (*supervisor)->is_quorum_a_majority(etcd::members_in(list));
  };
  return run_controller(config, incarnation, loop,
                        {.may_use = may_use,
                         .standing = [&] { return (*supervisor)->standing(); },
                         .safeguards = {.is_durable = is_durable},
                         .supervisor = supervisor->get()});
}

}  // namespace

Result<> run_node(const NodeConfig& config, Role role) {
  prepare_process();
  const auto outside =
      role == Role::io ? std::optional(Endpoint{config.address, config.vxlan_port}) : std::nullopt;
  const auto opened = EventLoop::open(own_endpoint(config), outside);
  if (!opened) return opened.error();
  EventLoop& loop = **opened;
  loop.set_linger(config.linger_us * 1us);
  const StopOnSignal stop_on_signal(loop,
                                    role == Role::controller ? kResignWithin : config.drain_timeout_s * 1s);
  secure(config, loop);
  const std::jthread revocation_watch = watch_revocations(config);

  const Incarnation incarnation = draw_incarnation();
  spdlog::info("event=started address={} rack={} incarnation={}", config.address, config.rack,
               raw(incarnation));
  if (role == Role::controller) return run_controller(config, incarnation, loop);

  runtime::ask_for_short_turns();
  return role == Role::host ? run_host(config, incarnation, loop) : run_io_node(config, incarnation, loop);
}

}  // namespace perch::daemon
