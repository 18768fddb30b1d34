#include "daemon/node_config.h"

namespace perch::daemon {

Formats spoken_formats(const NodeConfig& config) {
  return {std::max(Format(config.oldest_format), kFormats.oldest),
          std::max(Format(config.newest_format), kFormats.oldest)};
}

}  // namespace perch::daemon
