#include "runtime/logging.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace perch::runtime {

Logging::Logging(const std::string& node, spdlog::level::level_enum level) {
  constexpr size_t kQueuedLines = 4096;
  spdlog::init_thread_pool(kQueuedLines, 1);
  auto logger = spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>(node);
  logger->set_pattern("time=%Y-%m-%dT%H:%M:%S.%fZ level=%l node=%n %v", spdlog::pattern_time_type::utc);
  logger->set_level(level);
  spdlog::set_default_logger(std::move(logger));
}

Logging::~Logging() { spdlog::shutdown(); }

}  // namespace perch::runtime
