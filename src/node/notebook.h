#pragma once

#include <string>

namespace perch::node {

// Holds what a node has been told for the node's next process.
class Notebook {
 public:
  virtual ~Notebook() = default;

  [[nodiscard]] virtual std::string read() const = 0;  // empty if there is nothing
  virtual void write(std::string notes) = 0;           // without waiting for a disk
};

}  // namespace perch::node
