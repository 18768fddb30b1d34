// What `perch clear` does to a customer's peers.

#include "bgp/clear.h"

#include "bgp/speaker.h"

namespace perch::bgp {

std::string_view to_string(ClearObstacle obstacle) {
  constexpr std::array kReasons{"it is disabled",
                                "no limit holds it down",
                                "the session is down",
                                "it did not offer route refresh",
                                "it is not reading what it is sent",
                                "a graceful restart defers its routes"};
  return kReasons[raw(obstacle) % kReasons.size()];
}

std::string to_string(const Clear& clear) {
  constexpr std::array kKinds{"hard clear", "soft clear in", "soft clear out", "prefix limit cleared"};
  return fmt::format("{}{}{}", kKinds[raw(clear.kind) % kKinds.size()], clear.author.empty() ? "" : " by ",
                     clear.author);
}

std::optional<ClearObstacle> Session::obstacle_to(ClearKind kind, Time now) const {
  using enum ClearObstacle;
  if (settings_.shutdown) return shut_down;
  if (kind == ClearKind::hard) return std::nullopt;
  if (kind == ClearKind::prefix_limit) return is_held_down(now) ? std::nullopt : std::optional(not_held_down);
  const Channel* channel = established();
  if (channel == nullptr) return down;
  if (kind == ClearKind::soft_in && !channel->received().route_refresh) return no_route_refresh;
  if (kind == ClearKind::soft_in && channel->tcp().writable() == 0) return not_reading;
  return std::nullopt;
}

std::optional<ClearObstacle> Peer::clear(PeerContext& context, const Clear& clear) {
  if (const auto obstacle = session_.obstacle_to(clear.kind, context.now)) return obstacle;
  if (clear.kind == ClearKind::soft_out && !exporting_) return ClearObstacle::deferred;
  context.history.add(context.now, key().address, ChangeKind::cleared, Initiator::operations,
                      to_string(clear));
  if (clear.kind == ClearKind::hard) {
    stop(context, with_message(ErrorCode::administrative_reset, clear.message), context.now);
  } else if (clear.kind == ClearKind::soft_in) {
    ask_for_routes_again(context);
  } else if (clear.kind == ClearKind::soft_out) {
    refreshes_ = {true, true};
  } else {
    session_.release(context.now);
  }
  return std::nullopt;
}

ClearResult Speaker::clear(Time now, const Clear& clear) {
  PeerContext context = context_at(now);
  const std::optional<size_t> named = clear.peer ? place_of(*clear.peer, clear.circuit) : std::nullopt;
  ClearResult result{clear.request};
  for (size_t place = 0; place < peers_.size(); ++place) {
    Peer& peer = peers_[place];
    if (clear.peer ? place != named : peer.retired() || peer.is_reflector()) continue;
    result.add(peer.key().address, peer.clear(context, clear));
    glance_at(place);
  }
  has_work_ |= running_;
  return result;
}

}  // namespace perch::bgp
