#include "controller/leader.h"

#include <spdlog/spdlog.h>

#include "config/unknown_caches.h"
#include "controller/catalog/rollback.h"
#include "controller/planning/copy_queue.h"
#include "controller/planning/planner.h"
#include "controller/site/dispatch.h"
#include "controller/site/leases.h"
#include "controller/site/passed_signals.h"
#include "controller/site/reports.h"
#include "controller/site/site_format.h"
#include "controller/site/trials.h"
#include "ownership/timing.h"

namespace perch::controller {
namespace {

constexpr Duration kTick = 50ms;
constexpr Duration kLongestTick = 300ms;  // well within the nodes' patience
constexpr Duration kLeadInterval = 100ms;
constexpr Duration kAdmitGap = 2ms;

constexpr size_t kTicksPerSweep = Sweep::kTicksPerRound;
static_assert(kTicksPerSweep * kTick == 1s);

// Customers between two looks at the network.
constexpr size_t kSlice = 256;

constexpr size_t kMostDoubted = 600;  // customers in one tick

// We forget what a node has said if we take it for gone, and ignore what it says of customers that etcd has
// lost.
bool may_lack_entries_of(const Node& node, const Cell& cell) {
  return node.figures_after <= node.taken_for_gone_until || !node.strays.empty() || cell.era.is_gathering;
}

}  // namespace

Leader::Leader(const Options& options, uint64_t generation, runtime::Network& network, Ledger& ledger,
               Callers& callers, const Stored& stored)
    : LeaderState(options, generation, network, ledger, callers, stored),
      probes_(network, cell.fleet),
      event_store_(cell, options, stored),
      outage_log_(cell, options, stored.outages),
      stored_totals_(stored.totals),
      ticked_at_(network.now()),
      tick_at_(ticked_at_),
      lead_at_(tick_at_) {
  cell.credentials = options.introducer.get();
  cell.build = options.build;
  cell.fleet.listen_from(tick_at_);
  cell.fleet.set_site_format(choose_format(cell));
  cell.log({.kind = "leading", .message = fmt::format("{}, generation {}", options.name, generation)});
  note_rack(options.name, options.rack);
}

void Leader::note_rack(const std::string& controller, const std::string& rack) {
  if (std::exchange(controllers_racks_[controller], rack) == rack) return;
  std::map<std::string, size_t> held;
  for (const auto& [name, each] : controllers_racks_) ++held[each];
  held.erase("");
  cell.controller_racks.clear();
  cell.vital_racks.clear();
  cell.unsettle_all();  // the gates' orders depend on these
  for (const auto& [each, count] : held) {
    cell.controller_racks.insert(each);
    if (2 * count >= options.controllers.size()) cell.vital_racks.insert(each);
  }
}

void Leader::greet(runtime::StreamId stream, const proto::Hello& hello) {
  if (hello.role() == proto::ROLE_CONTROLLER) {
    followers_[hello.process().node()] = {hello.process().address()};
    note_rack(hello.process().node(), hello.rack());
    return;
  }
  if (!cell.ledger.is_resigning()) tokens.take_revocations(hello);
  eras.check(hello);
  if (!eras.may_greet()) return;
  proto::FromController message;
  proto::Lead& lead = *message.mutable_lead();
  lead.set_generation(generation);
  lead.set_era_id(cell.era.id);
  for (const auto& [name, address] : followers_) lead.add_controllers(address.value);
  lead.set_sent_at_ns(cell.now().time_since_epoch() / 1ns);
  lead.set_format(raw(cell.fleet.site_format().format));
  for (const Incarnation fenced : fences.committed()) lead.add_fenced(raw(fenced));
  lead.set_recovery_updates_per_s(std::max(budget_.share_of(hello.process().node()), 1u));
  lead.set_even_recovery_share(budget_.even_share());
  if (hello.role() == proto::ROLE_IO) {
    lead.set_io_nodes(cell.fleet.count_io_nodes());
    lead.set_unix_s(options.wall_clock());
    renew_lease(cell, hello.process().node(), stream, lead);
  }
  const config::Site* site = cell.committed.site.get();
  if (hello.role() == proto::ROLE_HOST && site) {
    for (const config::RpkiCache& cache : site->rpki_caches)
      lead.add_rpki_caches(to_string(Endpoint{cache.address, cache.port}));
  }
  if (hello.role() == proto::ROLE_HOST && !site) lead.add_rpki_caches(config::kUnknownRpkiCaches);
  tokens.tell_of_revocations(lead, ticks_ / (kLeadInterval / kTick));
  quarantine.add_orders(hello.process().node(), lead);
  const Node* node = cell.fleet.find(hello.process().node());
  const uint64_t incarnation = hello.process().incarnation();
  if (node && raw(node->process().incarnation) == incarnation) {
    lead.mutable_pace()->set_read_up_to_ns(node->report_sent_at_ns);
    for (const Incarnation succeeded : fences.succeeded_among_silences_of(*node))
      lead.add_fenced(raw(succeeded));
    lead.mutable_pace()->set_wants_all(may_lack_entries_of(*node, cell));
    if (!cell.fleet.warming(cell.now())) lead.set_memory_share_bytes(node->memory_share.value_or(0));
  }
  if (node && node->stream == stream) roster_.tell(stream, lead);
  // The nodes' rounds begin at different ticks.
  lead.mutable_pace()->set_round(
      static_cast<uint32_t>((ticks_ + incarnation % kTicksPerSweep) / kTicksPerSweep));
  // Its peers will never speak to it again. This is said to it alone, as it is no fence until it has obeyed.
  if (node && node->is_written_off) lead.add_fenced(raw(node->process().incarnation));
  if (node && node->leaving && !cell.fleet.warming(cell.now())) {
    const DrainProgress::State state = drains.progress(*node).state;
    if (state == DrainProgress::State::blocked) lead.set_drain(proto::Lead::DRAIN_BLOCKED);
    if (state == DrainProgress::State::done) lead.set_drain(proto::Lead::DRAIN_DONE);
  }
  send(cell, stream, message);
}

// A Hello may be old. A report answers our Lead, so it shows which process is the node's present one.
void Leader::on_report(runtime::StreamId stream, const proto::Hello& hello, const proto::Report& report) {
  note_lateness();
  Node* node = cell.fleet.find(hello.process().node());
  if (!node && hello.solo_for() != 0 && !report.complete()) {
    cell.network.close(stream);  // it has been forgotten, and must start afresh if it is wanted again
    callers_.erase(stream);
    return;
  }
  if (!node || node->stream != stream) node = report.complete() ? admit(stream, hello) : nullptr;
  if (!node) return;
  if (node->is_written_off &&
      std::exchange(cloned_[node->name()], node->process().incarnation) != node->process().incarnation) {
    cell.log({.kind = "cloned",
              .message = fmt::format("two machines have run as {}, so it starts afresh", node->name())});
  }
  eras.check(*node, report);
  take_report(cell, *node, report);
  pass_signals_on(cell, *node, report);
  if (node->record.role == Role::io) {
    node->lease.report_read_at = cell.now();
    paths.on_report(*node, report);
    stall_claims_.on_report(*node, report);
    for (const proto::GateReport& gate : report.gates()) quarantine.on_report(gate);
  }
  if (report.leaving()) drains.note_leaving(*node);
}

bool Leader::keeps_its_name(const Node& node, const Process& rival) {
  const Process& holder = node.process();
  if (holder.endpoint.address == rival.endpoint.address) return node.up && holder.endpoint != rival.endpoint;
  auto& [incarnation, first_called_at] = namesakes_[node.name()];
  if (std::exchange(incarnation, rival.incarnation) != rival.incarnation) first_called_at = cell.now();
  // A new leader has yet to hear of a node that runs, so it must not go by which of the two calls first.
  if (node.up || cell.fleet.is_heard(holder) ||
      cell.fleet.listening_time(cell.now()) - node.silent_since < ownership::kHostLost)
    return true;
  // Two that have run at the same time are not one machine that was renumbered.
  return node.heard_at > first_called_at && !cell.fleet.gone(holder) && fences.is_awaited(holder);
}

Node* Leader::admit(runtime::StreamId stream, const proto::Hello& hello) {
  const Process process = ownership::from_proto(hello.process());
  const Node* known = cell.fleet.find(process.node);
  if (known && keeps_its_name(*known, process)) {
    spdlog::error("event=name_in_use node={} at={} also_at={}", process.node, known->process().endpoint,
                  process.endpoint);
    cell.network.close(stream);
    callers_.erase(stream);
    return nullptr;
  }
  if (!known && hello.solo_for() != 0 && !quarantine.may_join(process, CustomerId{hello.solo_for()})) {
    cell.network.close(stream);  // it calls again, and may be wanted by then
    callers_.erase(stream);
    return nullptr;
  }
  if ((!known || known->process() != process) && fences.is_another_nodes(process)) return nullptr;
  // A predecessor's report may still be on its way. Only a process that is greeted from now on can prove that
  // it outlived this one.
  std::erase_if(callers_, [&](const auto& caller) {
    const Process other = ownership::from_proto(caller.second.hello.process());
    const bool is_rival =
        other.node == process.node && other.endpoint == process.endpoint && other != process;
    if (is_rival) cell.network.close(caller.first);
    return is_rival;
  });
  const NodeRecord before = known ? known->record : NodeRecord{};
  // What counts as one failure domain depends on which machines the site has.
  if (!known || known->machine != hello.machine()) cell.unsettle_all();
  Node& node = cell.fleet.admit(hello, stream, cell.now());
  if (hello.has_crash()) quarantine.on_crash(hello.crash(), process.node);
  if (node.record != before) {
    cell.save(node);
    fences.forget_unnamed();
    review_format();
  }
  return &node;
}

void Leader::on_closed(runtime::StreamId stream, runtime::CloseReason reason) {
  probes_.on_closed(stream, reason);
  roster_.on_closed(stream);
  for (auto& [name, node] : cell.fleet.nodes()) {
    if (node.stream != stream) continue;
    cell.fleet.disconnect(node);
    // A reader that waited for this node is answered before the next tick, and a drain may have rested on it.
    if (!cell.fleet.warming(cell.now()) && !cell.ledger.is_resigning()) drains.tick();
  }
  tick_at_ = std::min(tick_at_, cell.now() + kAdmitGap);
}

// Before a report is dated, too: it may have waited for us.
void Leader::note_lateness() {
  const Time now = cell.now();
  if (now <= tick_at_) return;
  cell.fleet.excuse(now - tick_at_);
  tick_at_ = now;
}

// Ticks set the pace of all routine work, here and at the nodes. Time that goes to other work does not bring
// the next tick nearer, so the slower the leader is, the less routine it has.
Time Leader::poll() {
  note_lateness();
  const Time start = cell.now();
  if (cell.ledger.is_resigning()) return kNever;
  const Time work_at = work(start);
  const Time put_off = std::min(tick_at_ + (cell.now() - start), ticked_at_ + kLongestTick);
  if (put_off > tick_at_) {
    cell.fleet.excuse(put_off - tick_at_);
    tick_at_ = put_off;
  }
  return std::min(work_at, tick_at_);
}

Time Leader::work(Time now) {
  eras.poll();
  outage_log_.note_first_config();
  if (tokens.take_news()) lead_at_ = tick_at_ = std::min(tick_at_, now);
  if (now >= tick_at_) tick(now);
  if (cell.fleet.warming(now)) return kNever;

  errands.poll();
  plan_some();
  // Sorting the queue is worth doing only once the planner has filled it.
  if (admit_at_ && now >= *admit_at_ && planning_.empty()) {
    admit_moves(cell);
    admitted_at_ = now;
    admit_at_.reset();
  }
  run_trials(cell);
  dispatch_some();
  if (!planning_.empty() || !cell.to_plan.empty() || !cell.to_dispatch.empty()) return now;
  return admit_at_.value_or(kNever);
}

void Leader::tick(Time now) {
  ++ticks_;
  ticked_at_ = now;
  tick_at_ = now + kTick;
  cell.fleet.expire(now);
  probes_.tick();
  budget_.tick(cell);
  queries.tick();
  scrapes.tick();
  review_format();
  paths.tick();
  send_switches(cell);
  if (now >= lead_at_) {
    lead_at_ = now + kLeadInterval - kTick / 2;
    roster_.review();
    for (const auto& [stream, caller] : callers_) greet(stream, caller.hello);
  }
  if (cell.fleet.warming(now)) return;

  review_trials(cell);
  replan_the_doubted();
  call_next_in_line(cell);
  outage_log_.tick();
  stall_claims_.tick();
  quarantine.tick();
  drains.tick();
  drains.review_hints(patch.holder().has_value());
  errands.tick();
  refills.tick();
  balance_.tick(options.wall_clock());
  eras.tick();
  fences.tick();
  patch.tick(tokens);
  catalog.vacated().tick();
  end_lapsed_trials(cell, catalog, options.wall_clock());
  sweep_.tick();
  cell.to_dispatch.merge(std::exchange(backed_up_, {}));
}

void Leader::review_format() {
  const SiteFormat chosen = choose_format(cell);
  const Format before = cell.fleet.site_format().format;
  cell.fleet.set_site_format(chosen);
  if (chosen.format == before) return;
  cell.log({.kind = "format",
            .message = fmt::format("the site goes from format {} to {}", raw(before), raw(chosen.format))});
  lead_at_ = tick_at_ = std::min(tick_at_, cell.now());
}

// In turns if they are many, or a leader that is too busy to hear its nodes would make itself busier.
void Leader::replan_the_doubted() {
  const std::vector<const Node*> doubted = cell.fleet.in_doubt();
  for (size_t n = 0, customers = 0; n < doubted.size() && customers < kMostDoubted; ++n) {
    const Node& node = *doubted[doubted_turn_++ % doubted.size()];
    cell.replan_customers_of(node);
    customers += node.customers.size();
  }
}

void Leader::plan_some() {
  if (planning_.empty() && !cell.to_plan.empty()) {
    std::vector<std::pair<int64_t, CustomerId>> by_size;
    for (const CustomerId id : std::exchange(cell.to_plan, {})) {
      if (const Customer* customer = cell.find(id)) by_size.emplace_back(-customer->weight(), id);
    }
    std::ranges::sort(by_size, std::greater{});
    for (const auto& [size, id] : by_size) planning_.push_back(id);
  }
  for (size_t n = 0; n < kSlice && !planning_.empty(); ++n) {
    if (Customer* customer = cell.find(planning_.back())) plan(cell, *customer);
    planning_.pop_back();
    if (!cell.moving.empty()) admit_at_ = admitted_at_ + kAdmitGap;
  }
  // Moves are counted in the same transaction as their terms.
  if (cell.totals == stored_totals_) return;
  cell.ledger.put(keys::kTotals, stored_totals_ = cell.totals);
  cell.ledger.then([this, totals = cell.totals](Outcome outcome) {
    if (outcome == Outcome::committed) committed_totals = totals;
  });
}

void Leader::dispatch_some() {
  if (cell.to_dispatch.empty()) return;
  const LongStep step(cell.ledger);
  for (size_t n = 0; n < kSlice && !cell.to_dispatch.empty(); ++n) {
    const CustomerId id = cell.to_dispatch.extract(cell.to_dispatch.begin()).value();
    if (Customer* customer = cell.find(id); customer && !dispatch(cell, *customer)) backed_up_.insert(id);
  }
}

}  // namespace perch::controller
