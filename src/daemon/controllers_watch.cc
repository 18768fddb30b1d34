#include "daemon/controllers_watch.h"

#include <thread>

#include <spdlog/spdlog.h>

#include "daemon/files.h"
#include "daemon/pause.h"

namespace perch::daemon {
namespace {

constexpr Duration kInterval = 1s;

class Watch {
 public:
  Watch(std::filesystem::path file, Role role) : file_(std::move(file)), role_(role) {}

  std::vector<Ipv4Address> take() {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    return lock ? std::exchange(listed_, {}) : std::vector<Ipv4Address>();
  }

 private:
  void look() {
    const Result<std::string> text = read_file(file_);
    const std::string& news = text ? *text : text.error().message;
    if (std::exchange(seen_, news) == news) return;
    const Result<NodeConfig> config = text ? parse_node_config(news, file_.string(), role_) : text.error();
    if (!config) return spdlog::warn("event=node_file_ignored cause={:?}", config.error().message);
    const std::scoped_lock lock(mutex_);
    for (const controller::Peer& peer : config->controllers) listed_.push_back(peer.address);
  }

  std::filesystem::path file_;
  Role role_;
  std::string seen_;  // the last text or error
  std::mutex mutex_;
  std::vector<Ipv4Address> listed_;
  std::jthread thread_{[this](const std::stop_token& stop) {
    while (pause(stop, kInterval)) look();
  }};
};

}  // namespace

std::function<std::vector<Ipv4Address>()> watch_controllers(const std::filesystem::path& file, Role role) {
  if (std::error_code error; !is_regular_file(file, error)) return {};  // a pipe can be read only once
  return std::bind_front(&Watch::take, std::make_shared<Watch>(file, role));
}

}  // namespace perch::daemon
