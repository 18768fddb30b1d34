#include "lab/speakers/mesh.h"

#include "lab/speakers/customer.h"

namespace perch::lab {
namespace {

constexpr size_t kRoutesPerTurn = 256;
constexpr size_t kEffortPerRoute = 20;  // in bytes, as the schedule counts
constexpr Duration kRetryAfter = 10ms;

}  // namespace

void Mesh::RouteQueue::push(RouteIndex route) {
  if (queued_[route]) return;
  queued_[route] = true;
  routes_.push_back(route);
}

RouteIndex Mesh::RouteQueue::pop() {
  const RouteIndex route = routes_.front();
  routes_.pop_front();
  queued_[route] = false;
  return route;
}

Mesh::Mesh(ShardContext& context, Customer& customer)
    : context_(context),
      customer_(customer),
      told_(customer.plan().routes),
      unsettled_(customer.plan().routes) {
  const CustomerPlan& plan = customer.plan();
  for (const CustomerIndex index : plan.vpn) {
    if (index == plan.index) continue;
    namesakes_.push_back(
        {index, Trunk(context, plan, context.plan.customer(index)), RouteQueue(plan.routes)});
  }
  for (PeerIndex reflector = 0; reflector < kReflectors; ++reflector)
    customer.peer(reflector).view().set_listener([this](RouteIndex route) { on_held(route); });
  context.schedule.wake(*this);
}

Mesh::Namesake* Mesh::namesake(CustomerIndex index) {
  const auto found = std::ranges::find(namesakes_, index, &Namesake::index);
  return found == namesakes_.end() ? nullptr : &*found;
}

Origin Mesh::origin_of(RouteIndex route) const { return customer_.routes().table().set_of(route).origin; }

void Mesh::send_packet(CustomerIndex to, PeerIndex reflector, Bytes packet) {
  if (Namesake* far = namesake(to)) far->trunk.send_packet(reflector, packet);
}

size_t Mesh::poll(Time now) {
  size_t routes = 0;
  for (Namesake& far : namesakes_) {
    routes += tell(now, far);
    far.trunk.poll(now);
    follow_trunk(now, far);
  }
  return (routes + pass_on(now)) * kEffortPerRoute;
}

Time Mesh::next_deadline() const {
  Time deadline = unsettled_.size() != 0 && customer_.present() ? pass_on_at_ : kNever;
  for (const Namesake& far : namesakes_) {
    const bool has_news = far.trunk.idle() && far.untold.size() != 0;
    deadline = std::min(deadline, has_news ? Time{} : far.trunk.next_deadline());
  }
  return deadline;
}

uint64_t Mesh::backlog() const {
  const bool heard = customer_.present() && customer_.peer(0).running() && customer_.peer(1).running();
  uint64_t backlog = heard ? unsettled_.size() : 0;
  for (const Namesake& far : namesakes_)
    backlog += far.untold.size() + far.trunk.routes_under_way() + far.cut_off;
  return backlog;
}

// --- Outward.

void Mesh::on_held(RouteIndex route) {
  if (!customer_.routes().is_own(origin_of(route))) return;  // it should not have been announced
  for (Namesake& far : namesakes_) far.untold.push(route);
  context_.schedule.wake(*this);
}

// A reflector's attributes are known only while they are the model's. It will speak up when they are.
std::optional<RouteState> Mesh::held_state(RouteIndex route) const {
  const View& first = customer_.peer(0).view();
  const View& second = customer_.peer(1).view();
  if (first.holds_exactly(route) || second.holds_exactly(route)) return customer_.routes().state_of(route);
  if (first.holds(route) || second.holds(route)) return std::nullopt;
  return RouteState{.withdrawn = true};
}

size_t Mesh::tell(Time now, Namesake& far) {
  if (!far.trunk.idle()) return 0;
  const size_t count = std::min(far.untold.size(), Trunk::kRoutesPerBatch);
  RouteNews news;
  for (size_t i = 0; i < count; ++i) {
    const RouteIndex route = far.untold.pop();
    if (const auto state = held_state(route)) news.emplace_back(route, *state);
  }
  if (!news.empty()) far.trunk.send_routes(now, std::move(news));
  return count;
}

// --- Inward.

void Mesh::on_frame(Time now, const TrunkFrame& frame) {
  Namesake* far = namesake(frame.from);
  if (far == nullptr) return;
  FarRoutes* joined = customer_.far_routes();
  for (const auto& [route, state] : far->trunk.on_frame(now, frame)) {
    if (route >= told_.size() || !customer_.routes().is_far(origin_of(route))) continue;
    joined != nullptr ? joined->on_told(now, route, state) : learn(route, state);
  }
  if (joined != nullptr && frame.kind == TrunkFrame::Kind::acknowledgement)
    joined->on_acknowledged(now, context_.plan.customer(far->index).member());
  if (frame.kind != TrunkFrame::Kind::packet) context_.schedule.wake(*this);
}

// The model has every route from the start, so that convergence waits for it. Only the reflectors lack it.
void Mesh::learn(RouteIndex route, RouteState state) {
  told_[route] = state;
  unsettled_.push(route);
  if (customer_.routes().learned(route)) return;
  customer_.routes().learn(route);
  for (PeerIndex reflector = 0; reflector < kReflectors; ++reflector)
    customer_.peer(reflector).advertise(route);
}

void Mesh::follow_trunk(Time now, Namesake& far) {
  if (std::exchange(far.cut_off, far.trunk.expired()) == far.trunk.expired()) return;
  const Routes& routes = customer_.routes();
  uint64_t held = 0;
  for (const Family family : kFamilies) {
    const RouteRange range =
        routes.table().routes_of_member(family, context_.plan.customer(far.index).member());
    for (RouteIndex route = range.begin; route < range.end; ++route) {
      if (!routes.learned(route)) continue;
      unsettled_.push(route);
      held += !told_[route].withdrawn;
    }
  }
  if (!far.cut_off) return;
  context_.recorder.note_even_if_flooding(customer_.plan().index, now, [&](Figures& figures) {
    ++figures.mesh_expiries;
    figures.mesh_withdrawals += held;
  });
}

size_t Mesh::pass_on(Time now) {
  if (unsettled_.size() == 0) return 0;
  const size_t count = customer_.may_speak(now, Origin{}) ? std::min(unsettled_.size(), kRoutesPerTurn) : 0;
  bool progress = false;
  for (size_t i = 0; i < count; ++i) {
    const RouteIndex route = unsettled_.pop();
    if (pass_on(now, route)) {
      progress = true;
    } else {
      unsettled_.push(route);
    }
  }
  pass_on_at_ = progress ? now : now + kRetryAfter;
  return count;
}

// False if the route's last change is still under way.
bool Mesh::pass_on(Time now, RouteIndex route) {
  const bool cut_off = namesake(customer_.plan().vpn[origin_of(route).member])->cut_off;
  const RouteState present = customer_.routes().state_of(route);
  const RouteState wanted = cut_off || told_[route].withdrawn ? present.gone() : told_[route];
  if (wanted == present) return true;
  if (!customer_.routes().may_change(now, route)) return false;
  // A whole table that comes or goes is not churn.
  customer_.change(now, route, wanted, !cut_off && unsettled_.size() < kRoutesPerTurn);
  return true;
}

}  // namespace perch::lab
