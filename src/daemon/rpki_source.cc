#include "daemon/rpki_source.h"

#include <atomic>
#include <mutex>
#include <thread>

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "daemon/rpki_file.h"
#include "runtime/tcp_socket.h"

namespace perch::daemon {
namespace {

constexpr Duration kLongestWait = 100ms;  // after which the thread looks for new caches, or an order to stop
constexpr size_t kReadBytes = 64 << 10;
// StayRTR sends each prefix in a segment of its own. To wake for each would take seconds of CPU time.
constexpr Duration kLinger = 2ms;

Time clock_now() { return Time(std::chrono::steady_clock::now().time_since_epoch()); }

// The client's socket. Its TCP keepalives find a cache that has died while the session was idle.
class Connection {
 public:
  explicit Connection(rpki::Client& client) : client_(client) {}

  // After each call of the client.
  void follow_client() {
    if (const auto cache = client_.cache(); cache && !socket_) connect(*cache);
    append(unsent_, client_.take_output());
    // A failure here shows again at the next read.
    const ssize_t sent = is_connected_ && !unsent_.empty()
                             ? send(socket_.get(), unsent_.data(), unsent_.size(), MSG_NOSIGNAL)
                             : 0;
    unsent_.erase(unsent_.begin(), unsent_.begin() + std::max<ssize_t>(sent, 0));
    if (unsent_.size() > kReadBytes) client_.on_failure(clock_now(), "it does not read our queries");
    if (client_.cache()) return;
    socket_ = {};
    is_connected_ = false;
    unsent_.clear();
  }

  void wait_and_read() {
    const Time now = clock_now();
    const Duration wait = std::clamp(client_.next_deadline(), now, now + kLongestWait) - now;
    pollfd wanted{socket_.get(), static_cast<int16_t>(POLLIN | (unsent_.empty() ? 0 : POLLOUT))};
    if (poll(&wanted, 1, static_cast<int>((wait + 999us) / 1ms)) <= 0) return;
    is_connected_ = true;
    const ssize_t size = recv(socket_.get(), room_.data(), room_.size(), 0);
    if (size > 0 && size < std::ssize(room_) / 4) std::this_thread::sleep_for(kLinger);
    if (size > 0) return client_.on_bytes(clock_now(), Bytes(room_).first(size));
    if (size == 0) return client_.on_failure(clock_now(), "it closed the connection");
    if (errno != EAGAIN && errno != EINTR) fail_with(errno);
  }

 private:
  // From any address, as the caches are often on a management network.
  void connect(Endpoint cache) {
    auto socket = runtime::connect_tcp({}, cache);
    if (!socket) return fail_with(socket.error());
    socket_ = *std::move(socket);
  }

  void fail_with(int error) { client_.on_failure(clock_now(), std::system_category().message(error)); }

  rpki::Client& client_;
  runtime::Descriptor socket_;
  bool is_connected_ = false;
  Buffer unsent_;
  Buffer room_ = Buffer(kReadBytes);
};

void log_change(const rpki::Snapshot& before, const rpki::Snapshot& after, std::optional<Endpoint> cache) {
  if (after.problem != before.problem && !after.problem.empty())
    spdlog::warn("event=rpki_caches_lost cause={:?}", after.problem);
  if (before.vrps && !after.vrps) spdlog::warn("event=rpki_data_dropped");
  if (cache && after.vrps && !after.is_loading && after.problem.empty() &&
      (!before.vrps || before.is_loading || !before.problem.empty()))
    spdlog::info("event=rpki_loaded cache={} vrps={}", *cache, after.vrps->size());
}

class ThreadedSource final : public rpki::Source {
 public:
  ThreadedSource(std::filesystem::path file, bool writes) : file_(std::move(file)), writes_(writes) {}

  // The host must know at once that data is on its way, or it would take in routes without.
  void set_caches(const std::vector<Endpoint>& caches) override {
    const std::scoped_lock lock(mutex_);
    if (caches == caches_) return;
    if (caches_.empty()) {
      published_.is_loading = true;
      ++version_;
    }
    caches_ = caches;
    if (!thread_.joinable()) thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }

  [[nodiscard]] uint64_t version() const override { return version_; }

  [[nodiscard]] rpki::Snapshot snapshot() const override {
    const std::scoped_lock lock(mutex_);
    return published_;
  }

 private:
  void run(const std::stop_token& stop) {
    rpki::Client client;
    Connection connection(client);
    const std::vector<Endpoint> first_caches = wanted_caches();
    client.set_caches(clock_now(), first_caches);
    file_.load(clock_now(), first_caches, client);
    while (!stop.stop_requested()) {
      const std::vector<Endpoint> caches = wanted_caches();
      client.set_caches(clock_now(), caches);
      connection.follow_client();
      connection.wait_and_read();
      connection.follow_client();
      client.poll(clock_now());
      connection.follow_client();
      publish(client, caches);
      if (writes_) file_.follow(clock_now(), caches, client);
    }
  }

  [[nodiscard]] std::vector<Endpoint> wanted_caches() const {
    const std::scoped_lock lock(mutex_);
    return caches_;
  }

  void publish(const rpki::Client& client, const std::vector<Endpoint>& of_caches) {
    std::unique_lock lock(mutex_);
    if (of_caches != caches_ || client.snapshot() == published_) return;
    const rpki::Snapshot before = std::exchange(published_, client.snapshot());
    ++version_;
    lock.unlock();
    log_change(before, client.snapshot(), client.cache());
  }

  RpkiFile file_;
  bool writes_;
  mutable std::mutex mutex_;
  std::vector<Endpoint> caches_;
  rpki::Snapshot published_;
  std::atomic<uint64_t> version_ = 0;
  std::jthread thread_;
};

}  // namespace

std::shared_ptr<rpki::Source> make_rpki_source(const std::filesystem::path& file, bool writes) {
  return std::make_shared<ThreadedSource>(file, writes);
}

}  // namespace perch::daemon
