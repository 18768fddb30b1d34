#include "daemon/revocation_watch.h"

#include <spdlog/spdlog.h>

#include "daemon/files.h"
#include "daemon/pause.h"

namespace perch::daemon {
namespace {

constexpr Duration kInterval = 1s;

void take_up(const NodeConfig& config, const std::string& text) {
  const security::Credentials& credentials = *config.credentials;
  if (const Result<> added = credentials.revoke(text); !added)
    return spdlog::error("event=revocations_ignored cause={:?}",
                         config.revoked_file.string() + " " + added.error().message);
  spdlog::info("event=revocations count={}", credentials.revocations().count());
  if (credentials.is_revoked())
    spdlog::error("event=revoked cause=\"this node's own certificate is on the list\"");
}

// `seen` is the file's last text, or the last error, so that each is dealt with once.
void look(const NodeConfig& config, std::string& seen) {
  const Result<std::string> text = read_file(config.revoked_file);
  if (std::error_code error; !text && !exists(config.revoked_file, error)) return;
  const std::string& news = text ? *text : text.error().message;
  if (std::exchange(seen, news) == news) return;
  if (!text) return spdlog::error("event=revocations_ignored cause={:?}", news);
  take_up(config, news);
}

}  // namespace

std::jthread watch_revocations(const NodeConfig& config) {
  if (!config.credentials) return {};
  return std::jthread([&config](const std::stop_token& stop) {
    std::string seen;
    do {
      look(config, seen);
    } while (pause(stop, kInterval));
  });
}

}  // namespace perch::daemon
