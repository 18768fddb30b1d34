#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "config/problem.h"

namespace perch::config {

// A YAML or JSON document, with the line of each part. Scalars stay text, as only the schema knows their
// type.
class Tree {
 public:
  enum class Kind : uint8_t { null, scalar, list, map };

  struct Node {
    Kind kind = Kind::null;
    uint32_t line = 0;
    uint32_t first = 0;  // in `text_` or `children_`
    uint32_t size = 0;
  };

  static Result<Tree, Problem> parse(std::string_view text);

  [[nodiscard]] const Node& root() const { return root_; }
  [[nodiscard]] std::string_view text(const Node& scalar) const {
    return std::string_view(text_).substr(scalar.first, scalar.size);
  }
  // As the schema spells it.
  [[nodiscard]] std::string_view key(const Node& scalar) const {
    const std::string_view written = text(scalar);
    if (written == "neighbors") return "neighbours";
    return written == "neighbor_templates" ? "neighbour_templates" : written;
  }
  // A map's are keys and values in turn. Its keys are scalars, and merge keys ("<<") have been resolved.
  [[nodiscard]] std::span<const Node> children(const Node& parent) const {
    return std::span(children_).subspan(parent.first, parent.size);
  }

  [[nodiscard]] uint32_t line_of(std::string_view path) const;

 private:
  class Builder;

  Node root_;
  std::string text_;
  std::vector<Node> children_;
};

}  // namespace perch::config
