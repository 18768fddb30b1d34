#pragma once

// yaml-cpp passes over tags and later documents in silence, and so over a part of what the user has written.

#include <string>
#include <string_view>

#include <yaml-cpp/yaml.h>

namespace perch::security {

// Unlike yaml-cpp's own messages, its `msg` quotes nothing of a file, which may hold secrets.
struct RefusedYaml : YAML::Exception {
  using YAML::Exception::Exception;
};

// Throws as YAML::Load does, and RefusedYaml for what that would pass over.
YAML::Node load_yaml_document(const std::string& text);

// Where a mark is in the text that was loaded.
size_t offset_of(const YAML::Mark& mark, std::string_view text);

}  // namespace perch::security
