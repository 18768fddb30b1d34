#pragma once

#include <filesystem>

#include "security/credentials.h"
#include "security/yaml_document.h"

namespace perch::cli {

// Changes values in a node.yaml, and keeps whatever else the operator has written there.
class NodeFile {
 public:
  // Throws a Failure if the text lists no controllers.
  NodeFile(const std::filesystem::path& file, std::string text);

  void move_controller(const security::Identity& old, Ipv4Address address);  // before any set()
  void set(const std::string& key, const std::string& yaml);

  // Nothing if its layout allows no change in place, as with a value that spans lines.
  [[nodiscard]] std::optional<std::string> edited() const;
  // With no comments.
  [[nodiscard]] std::string printed() const;

 private:
  std::string text_;
  YAML::Node values_;
};

}  // namespace perch::cli
