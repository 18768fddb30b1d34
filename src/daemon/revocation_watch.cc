#include "daemon/revocation_watch.h"

#include <condition_variable>

#include <spdlog/spdlog.h>

#include "base/time.h"
#include "daemon/files.h"

namespace perch::daemon {
namespace {

constexpr Duration kInterval = 1s;

void take_up(const NodeConfig& config, const std::string& text) {
  const security::Credentials& credentials = *config.credentials;
  if (const Result<> added = credentials.revoke(text); !added)
    return spdlog::error("event=revocations_ignored cause=\"{} {}\"", config.revoked_file.string(),
                         added.error().message);
  spdlog::info("event=revocations count={}", credentials.revocations().count());
  if (credentials.is_revoked())
    spdlog::error("event=revoked cause=\"this node's own certificate is on the list\"");
}

}  // namespace

std::jthread watch_revocations(const NodeConfig& config) {
  if (!config.credentials) return {};
  return std::jthread([&config](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any pause;
    std::string seen;
    do {
      const Result<std::string> text = read_file(config.revoked_file);
      std::error_code error;
      if (!text && !exists(config.revoked_file, error)) continue;
      const std::string& news = text ? *text : text.error().message;
      if (std::exchange(seen, news) == news) continue;
      text ? take_up(config, news) : spdlog::error("event=revocations_ignored cause=\"{}\"", news);
    } while (!pause.wait_for(lock, stop, kInterval, [&] { return stop.stop_requested(); }));
  });
}

}  // namespace perch::daemon
