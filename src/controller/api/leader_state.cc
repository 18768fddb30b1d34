#include "controller/api/leader_state.h"

namespace perch::controller {
namespace {

constexpr Duration kControllerSilent = 1s;

std::vector<const proto::Hello*> hellos_of(const Callers& callers) {
  std::vector<const proto::Hello*> hellos;
  for (const auto& [stream, caller] : callers) hellos.push_back(&caller.hello);
  return hellos;
}

}  // namespace

LeaderState::LeaderState(const Options& options, uint64_t generation, runtime::Network& network,
                         Ledger& ledger, Callers& callers, const Stored& stored)
    : options(options),
      generation(generation),
      cell(network, ledger, stored),
      catalog(cell, stored, std::bind_front(&Tokens::revoke_those_of, &tokens), options.wall_clock_ms),
      paths(cell, stored),
      eras(cell, catalog, generation, options.incarnation, stored),
      drains(cell, errands, stored),
      refills(cell),
      fences(cell, catalog.vacated(), options.power_status),
      quarantine(cell, drains),
      queries(cell, rate_limits, generation),
      tokens(cell, stored, options, hellos_of(callers)),
      audit(ledger, stored),
      receipts(ledger, generation, stored),
      patch(cell, stored, std::bind_front(&LeaderState::process_of, this)),
      committed_totals(stored.totals),
      callers_(callers) {
  cell.check_controllers_read = [this](Format format, bool must_all_answer) -> Result<> {
    for (const Peer& controller : this->options.controllers) {
      const std::optional<ControllerState> state = heard_from(controller);
      if (!state && must_all_answer)
        return fail("{} is silent, so its release is not known", controller.name);
      if (state && state->newest_format < format)
        return fail("{} does not read format {} (its build is {})", controller.name, raw(format),
                    state->build);
    }
    return Ok{};
  };
}

std::optional<ControllerState> LeaderState::heard_from(const Peer& controller) const {
  if (controller.name == options.name)
    return ControllerState{options.incarnation, options.is_voting(), options.self.address, options.build,
                           options.rack};
  for (const auto& [stream, caller] : callers_) {
    const proto::Hello& hello = caller.hello;
    if (hello.role() == proto::ROLE_CONTROLLER && hello.process().node() == controller.name &&
        cell.now() - caller.hello_at < kControllerSilent) {
      return ControllerState{Incarnation{hello.process().incarnation()},
                             hello.voting(),
                             {hello.process().address()},
                             build_in(hello),
                             hello.rack(),
                             format_or(hello.newest_format(), kTenantFormat)};
    }
  }
  return std::nullopt;
}

std::map<std::string, int64_t> LeaderState::certificates_left_s() const {
  const int64_t now = options.wall_clock();
  std::map<std::string, int64_t> left;
  if (options.certificate_ends_at > 0) left[options.name] = options.certificate_ends_at - now;
  for (const auto& [stream, caller] : callers_) {
    if (caller.hello.certificate_ends_at() > 0 && caller.hello.solo_for() == 0)
      left[caller.hello.process().node()] = caller.hello.certificate_ends_at() - now;
  }
  return left;
}

std::optional<Incarnation> LeaderState::process_of(const std::string& name) {
  if (const auto peer = std::ranges::find(options.controllers, name, &Peer::name);
      peer != options.controllers.end()) {
    const std::optional<ControllerState> state = heard_from(*peer);
    return state ? std::optional(state->incarnation) : std::nullopt;
  }
  const Node* node = cell.fleet.find(name);
  return node && !cell.fleet.gone(node->process()) ? node->process().incarnation : Incarnation{};
}

}  // namespace perch::controller
