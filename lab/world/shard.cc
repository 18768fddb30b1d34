#include "lab/world/shard.h"

namespace perch::lab {
namespace {

// Of BGP in one slice, which then takes a few hundred microseconds.
constexpr size_t kSliceBytes = 32 << 10;

constexpr Duration kDearDatagrams = 2ms;  // of linger

void add_figures(const Recorder& recorder, Progress& progress) {
  for (const std::vector<Figures>& window : recorder.windows()) {
    for (const Figures& site : window) {
      progress.packets_sent += site.packets_sent;
      progress.packets_lost += site.packets_lost;
      progress.session_resets += site.session_resets;
    }
  }
}

}  // namespace

Shard::Shard(const Plan& plan, Underlay underlay, uint32_t number, const Send& send,
             const Shortcuts& shortcuts)
    : plan_(plan),
      underlay_(std::move(underlay)),
      recorder_(plan),
      context_{plan, underlay_, recorder_},
      customers_(plan.customers().size()),
      traffic_(plan, number, customers_, context_.switches, recorder_),
      churn_(mix(mix(plan.scenario().seed + 3) + number), recorder_),
      floods_(context_, mix(mix(plan.scenario().seed + 4) + number)),
      inlet_(plan, customers_, core_routers_, traffic_, recorder_) {
  for (uint32_t site = 0; site < plan.scenario().fleet.sites; ++site)
    add_switches(site, underlay_[site].shards[number], send, shortcuts);
  for (uint32_t site = 0; plan.has_borders() && site < plan.scenario().fleet.sites; ++site) {
    for (PeerIndex router = 0; router < kReflectors; ++router)
      core_routers_.emplace_back(context_, customers_, site, number, router);
    for (uint32_t border = 0; border < plan.borders(); ++border)
      context_.reflectors.push_back(
          &core_routers_[site * kReflectors + border % kBorders].reflector(border / kBorders));
  }
  for (const CustomerPlan& customer : plan.customers()) {
    present_.push_back(!customer.provisioned);
    if (customer.shard == number)
      customers_[customer.index] = own_.emplace_back(std::make_unique<Customer>(context_, customer)).get();
  }
  for (uint32_t site = 0; plan.has_joined_sites() && site < plan.scenario().fleet.sites; ++site) {
    if (plan.first_shard_of(site) != number || !plan.serves(number, site)) continue;
    SiteLinks& links =
        site_links_.emplace_back(context_, site, context_.reflectors[site * plan.borders()]->spokesman());
    for (PeerIndex router = 0; router < kReflectors; ++router)
      core_routers_[site * kReflectors + router].join(links);
  }
}

// Roles that have one endpoint share one switch.
void Shard::add_switches(uint32_t site, const ShardSwitches& switches, const Send& send,
                         const Shortcuts& shortcuts) {
  const auto endpoints = switches.by_role();
  for (uint8_t role = 0; role < kSwitchesPerSite; ++role) {
    const bool shared = role > 0 && endpoints[role] == endpoints[role - 1];
    const SwitchId id{site, SwitchRole{role}};
    context_.switches.push_back(
        shared ? context_.switches.back()
               : std::make_shared<Switch>(plan_.scenario().load.framing, std::bind_front(send, id),
                                          shortcuts ? shortcuts(id) : Switch::Shortcut{}));
  }
}

void Shard::add_lane(uint32_t number, const Shortcuts& shortcuts) {
  Lane& lane = lanes_.emplace_back(plan_, number, customers_, core_routers_);
  traffic_.add_lane(lane.traffic);
  const auto drop = [&lane](std::span<const Datagram> datagrams) {
    lane.recorder.lab().send_drops += datagrams.size();
  };
  for (size_t i = 0; i < context_.switches.size(); ++i)
    lane.switches.push_back(
        std::make_shared<Switch>(LoadFraming::plain, drop, shortcuts(SwitchId::from_index(i))));
}

// Packets go first and at once, as `now` is their time of sending. Where datagrams are dear, they wait for
// the rest of the work that is due, for the linger at most, and share its bundles.
Time Shard::poll(Time now) {
  if (std::erase_if(arriving_, [](const Customer* c) { return c->in_service() || !c->present(); }) != 0)
    share_load(now);
  for (Lane& lane : lanes_) lane.inlet.learn_deferred();
  const Duration linger = plan_.scenario().lab.linger;
  traffic_.poll(now);
  if (linger < kDearDatagrams) flush();
  floods_.poll(now);
  churn_.poll(now);
  context_.bfd_schedule.run(now, kSliceBytes);
  context_.schedule.run(now, kSliceBytes);
  Time next = std::min({traffic_.next_deadline(), floods_.next_deadline(), churn_.next_deadline(),
                        context_.schedule.next_deadline(), context_.bfd_schedule.next_deadline()});
  for (const Lane& lane : lanes_) next = std::min(next, lane.traffic.next_deadline());
  unsent_since_ = std::min(unsent_since_, now);
  if (linger < kDearDatagrams || next > now || now - unsent_since_ >= linger) flush();
  return next;
}

void Shard::flush() {
  unsent_since_ = kNever;
  for (const auto& each : context_.switches) each->flush();
}

Progress Shard::progress() const {
  Progress progress{.routes_awaited = churn_.flaps_under_way(), .packets_in_flight = traffic_.in_flight()};
  for (const auto& customer : own_) customer->add_progress(progress);
  add_figures(recorder_, progress);
  for (const Lane& lane : lanes_) {
    progress.packets_in_flight += lane.traffic.in_flight();
    add_figures(lane.recorder, progress);
  }
  return progress;
}

void Shard::compare_with(const RelayStalls& relay) {
  recorder_.compare_with(relay);
  for (Lane& lane : lanes_) lane.recorder.compare_with(relay);
}

void Shard::begin_window(Time from) {
  recorder_.begin_window(from);
  for (Lane& lane : lanes_) lane.recorder.begin_window(from);
}

void Shard::start_load(Time zero) {
  recorder_.start(zero);
  for (Lane& lane : lanes_) lane.recorder.start(zero);
  loading_ = true;
  share_load(zero);
}

void Shard::stop_load(Time now) {
  if (!std::exchange(loading_, false)) return;
  load_time_ = recorder_.since_zero(now);
  traffic_.stop(now);
  for (Lane& lane : lanes_) lane.traffic.stop(now);
  churn_.set_rate(now, 0, {});
  floods_.stop(now);
  for (const auto& customer : own_) {
    for (const auto& peer : customer->peers()) peer->read_at_full_speed();
  }
}

Record Shard::finish(Time now) {
  stop_load(now);
  traffic_.finish();
  for (Lane& lane : lanes_) lane.traffic.finish();
  for (const auto& customer : own_) customer->finish(now);
  Record record = recorder_.take();
  for (Lane& lane : lanes_) {
    record.merge(lane.recorder.take());
    for (auto* runs : {&record.losses, &record.gaps}) std::ranges::stable_sort(*runs, {}, &LossRun::first);
  }
  record.load_time = load_time_;
  return record;
}

void Shard::flood(Time now, CustomerIndex customer, FloodKind kind, uint64_t pps) {
  if (loading_) floods_.set(now, *customers_[customer], kind, pps);
}

void Shard::set_present(Time now, CustomerIndex index, bool present) {
  if (present_[index] == present) return;
  present_[index] = present;
  if (Customer* customer = customers_[index]) {
    customer->set_present(now, present);
    if (present) arriving_.push_back(customer);
  }
  share_load(now);
}

void Shard::set_running(Time now, NodeName node, Running state) {
  for (const auto& customer : own_) {
    if (customer->plan().name.site != node.site) continue;
    for (PeerIndex peer = 0; peer < customer->plan().peers(); ++peer) {
      const bool named = is_reflector(peer) ? node.role == Role::reflector && node.number == peer
                                            : node.role == Role::customers;
      if (named) customer->peer(peer).set_running(now, state);
    }
  }
}

void Shard::share_load(Time now) {
  if (!loading_) return;
  const Load& load = plan_.scenario().load;
  auto [traffic, senders] = share_of(&CustomerPlan::traffic_share);
  const double pps = traffic * static_cast<double>(load.pps);
  for (Lane& lane : lanes_) lane.traffic.set_load(now, pps / static_cast<double>(lanes_.size()), senders);
  traffic_.set_load(now, lanes_.empty() ? pps : 0, std::move(senders));
  auto [churn, churners] = share_of(&CustomerPlan::churn_share);
  churn_.set_rate(now, churn * load.churn_per_s, std::move(churners));
}

// Until a new customer is in service, the others of its site and shard stand in for it.
std::pair<double, Lottery> Shard::share_of(double CustomerPlan::*share) const {
  struct Site {
    double present = 0;  // in all shards
    double here = 0;
    double ready = 0;
  };
  std::vector<Site> sites(plan_.scenario().fleet.sites);
  const auto is_ready = [](const Customer& c) {
    return c.present() && (c.in_service() || !c.plan().provisioned);
  };
  for (const CustomerPlan& plan : plan_.customers()) {
    if (!present_[plan.index]) continue;
    Site& site = sites[plan.name.site];
    site.present += plan.*share;
    if (const Customer* customer = customers_[plan.index]) {
      site.here += plan.*share;
      site.ready += is_ready(*customer) ? plan.*share : 0;
    }
  }
  double total = 0;
  Lottery lottery;
  for (const auto& customer : own_) {
    const CustomerPlan& plan = customer->plan();
    if (!is_ready(*customer) || plan.*share == 0) continue;
    const Site& site = sites[plan.name.site];
    const double weight = plan.*share / site.ready * site.here / site.present;
    total += weight;
    lottery.add(*customer, weight);
  }
  return {total, std::move(lottery)};
}

}  // namespace perch::lab
