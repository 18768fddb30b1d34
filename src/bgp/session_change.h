#pragma once

// The words in which a change of a BGP or BFD session is reported. docs/sessions.md explains each, and the
// numbers travel in sandboxes and in reports.

#include <cstdint>
#include <string_view>

#include <boost/describe/enum.hpp>
#include <boost/describe/enum_to_string.hpp>

namespace perch::bgp {

// clang-format off
BOOST_DEFINE_FIXED_ENUM_CLASS(ChangeKind, uint8_t,
    bgp_up, bgp_down, bgp_failed, bfd_up, bfd_down, cleared, state_lost)
// clang-format on

enum class Initiator : uint8_t {
  none,  // of a session that came up
  peer,
  perch,
  operations,  // by a command or a change of config
  path,        // one end stopped hearing the other while Perch was at work
};

inline std::string_view name_of(ChangeKind kind) { return boost::describe::enum_to_string(kind, "unknown"); }

inline std::string_view name_of(Initiator initiator) {
  switch (initiator) {
    case Initiator::peer:
      return "peer";
    case Initiator::perch:
      return "perch";
    case Initiator::operations:
      return "operator";
    case Initiator::path:
      return "path";
    default:
      return "";
  }
}

}  // namespace perch::bgp
