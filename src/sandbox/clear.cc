// `perch clear`, from the leader's arguments to an input of the journal, and back to an answer.

#include <boost/describe/enum_from_string.hpp>

#include "sandbox/arguments.h"
#include "sandbox/state.h"

namespace perch::sandbox {
namespace {

using nlohmann::json;

Result<bgp::Clear> read_clear(const json& given) {
  Arguments arguments(given);
  bgp::Clear clear{.peer = arguments.address("peer"),
                   .message = arguments.text("message"),
                   .author = arguments.text("author"),
                   .request = arguments.number<uint64_t>("request", 0, 0, UINT64_MAX),
                   .circuit = arguments.text("circuit")};
  arguments.require(boost::describe::enum_from_string(arguments.text("kind").c_str(), clear.kind),
                    fail("kind: is not one that this host knows"));
  if (const auto problem = arguments.problem()) return *problem;
  return clear;
}

}  // namespace

Result<json> Sandbox::clear(Time now, const json& arguments, Output out) {
  const auto clear = read_clear(arguments);
  if (!clear) return clear.error();
  state_->journal_and_apply(now, *clear, out);
  const bgp::ClearResult& result = *state_->control.result_of(*clear);
  json skipped = json::array();
  for (const auto& [peer, obstacle] : result.skipped)
    skipped.push_back({{"peer", to_string(peer)}, {"reason", to_string(obstacle)}});
  return json{{"cleared", result.cleared}, {"skipped", std::move(skipped)}};
}

}  // namespace perch::sandbox
