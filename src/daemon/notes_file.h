#pragma once

#include <filesystem>
#include <memory>

#include "node/notebook.h"

namespace perch::daemon {

// For node.yaml it is the file node.notes.
std::shared_ptr<node::Notebook> open_notes_beside(const std::filesystem::path& config_file);

}  // namespace perch::daemon
