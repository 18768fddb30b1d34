#pragma once

// Writes Ethernet frames as pcapng (draft-ietf-opsawg-pcapng), with an interface for each circuit.

#include <chrono>
#include <cstdio>
#include <map>
#include <string>

#include "base/bytes.h"

namespace perch::cli {

class PcapngWriter {
 public:
  // Throws a std::system_error if it cannot write, as add() does.
  explicit PcapngWriter(std::FILE* file);

  void add(const std::string& interface, std::chrono::microseconds since_1970, bool inbound, Bytes frame);

 private:
  uint32_t number_of(const std::string& interface);
  void write_block(uint32_t type, Bytes body);

  std::FILE* file_;
  std::map<std::string, uint32_t> interfaces_;
};

}  // namespace perch::cli
