#include "daemon/metrics_server.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/system.h"
#include "version/build_name.h"

namespace perch::daemon {
namespace {

constexpr Duration kInterval = 1s;
constexpr Duration kStaleAfter = 5s;

// Scrapes may share a core with the node's thread, so few run at once and none for long.
constexpr HttpServer::Limits kLimits{.connections = 16, .handshakes = {.at_once = 1, .burst = 500ms}};

void measure_process(Metrics& metrics) {
  timespec cpu{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu);
  metrics.add({"cpu_seconds_total", "Processor time of this process."},
              to_seconds(cpu.tv_sec * 1s + cpu.tv_nsec * 1ns));
  metrics.add({"resident_memory_bytes", "Memory of this process."}, runtime::resident_bytes());
  metrics.add({"build_info", "The build that runs."}, 1, "version", build_name());
}

}  // namespace

Result<> MetricsServer::run(const NodeConfig& config, runtime::EventLoop& loop, runtime::Node& node,
                            std::function<void(Metrics&)> more) {
  MetricsServer metrics(config, loop, node, std::move(more));
  const auto listener = metrics.server_.start({config.address, config.metrics_port});
  if (!listener) return listener.error();
  const absl::Cleanup stop = [&] { metrics.server_.stop(); };
  loop.run(metrics);
  return Ok{};
}

MetricsServer::MetricsServer(const NodeConfig& config, runtime::EventLoop& loop, runtime::Node& node,
                             std::function<void(Metrics&)> more)
    : name_(config.name),
      credentials_(config.credentials),
      loop_(loop),
      node_(node),
      more_(std::move(more)),
      server_(config.credentials.get(), kLimits) {
  server_.answer_without_body([this](const httplib::Request& request, httplib::Response& response) {
    if (request.method == "GET" && request.path == "/metrics") {
      answer(response);
    } else {
      response.status = 404;
    }
    return true;
  });
}

Time MetricsServer::poll() {
  const Time now = loop_.now();
  if (now >= due_at_) lateness_.observe(now - due_at_);
  const Time deadline = node_.poll();
  if (now >= take_at_) take_figures(now);
  return due_at_ = std::clamp(deadline, now, take_at_);
}

void MetricsServer::take_figures(Time now) {
  take_at_ = now + kInterval;
  const std::unique_lock lock(shelf_mutex_, std::try_to_lock);
  if (!lock) return;
  const Time start = loop_.now();
  shelf_ = {};
  shelved_at_ = now;
  node_.measure(shelf_);
  loop_.measure(shelf_);
  if (more_) more_(shelf_);
  shelf_.add({"measuring_seconds", "For how long taking these figures kept the node's thread."},
             to_seconds(loop_.now() - start));
  shelf_.add({"loop_lateness_seconds", "How late the node's one thread came to work that was due."},
             lateness_);
}

void MetricsServer::answer(httplib::Response& response) {
  std::unique_lock lock(shelf_mutex_);
  Metrics metrics = shelf_;
  const bool is_fresh = shelved_at_ && runtime::monotonic_now() - *shelved_at_ < kStaleAfter;
  lock.unlock();
  if (!is_fresh) {
    response.status = 503;
    return;
  }
  measure_process(metrics);
  metrics.add({"revoked_certificates", "How many this process knows of."},
              credentials_ ? credentials_->revocations().count() : 0);
  set_uncompressed(response, metrics.print(name_), "text/plain; version=0.0.4");
}

}  // namespace perch::daemon
