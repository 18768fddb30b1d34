#pragma once

// The two files that a controller keeps about tokens: `revoked-tokens` beside node.yaml, and `admin.yaml` in
// its data_dir.

#include "daemon/node_config.h"

namespace perch::daemon {

// `config` must have credentials, and outlive the result.
Result<std::shared_ptr<controller::TokenFiles>> open_token_files(const NodeConfig& config);

}  // namespace perch::daemon
