#include "io/tables/last_routes_copier.h"

#include "io/tables/table_message.h"

namespace perch::io {
namespace {

// From one gate. This bounds what the copies take of its round, and of this node's socket.
constexpr size_t kPagesAtOnce = 8;

}  // namespace

void LastRoutesCopier::on_request(Time now, const node::Link& from, const Customer& customer, Epoch epoch,
                                  fib::StreamNumber stream, const fib::PageRequest& request) {
  const ReceivedTable& table = customer.table;
  const bool has_them = customer.vrf && table.is_overlaid && table.stream && table.stream->epoch == epoch &&
                        table.stream->applied > 0 && table.may_be_resumed;
  if (!has_them || table.version.complete < request.position ||
      customer.attachment.revision() < request.revision || request.from.key.length > fib::kKeyBits)
    return;
  fib::Page page{request.from, request.from};
  page.update = fib::encode(customer.vrf->read_last_entries(now, page.next));
  send_table_message(fabric_, from.peer(), customer.id, epoch, {stream, std::move(page)});
}

Time LastRoutesCopier::fetch(Time now, Customer& customer) {
  const Incarnation gate = customer.table.stream->copy->gate->incarnation();
  auto& [asked, waiting, all] = turns_[gate];
  if (all.insert(&customer).second) waiting.push_back(&customer);
  for (; !asked.empty() && asked.front().until <= now; asked.erase(asked.begin()))
    waiting.push_back(asked.front().customer);
  ask_in_turn(now, gate);
  return now + ownership::kRepeat;
}

void LastRoutesCopier::ask_in_turn(Time now, Incarnation gate) {
  auto& [asked, waiting, all] = turns_[gate];
  for (; asked.size() < kPagesAtOnce && !waiting.empty(); waiting.pop_front()) {
    Customer& next = *waiting.front();
    if (!next.table.is_copying() || next.table.stream->copy->gate->incarnation() != gate) {
      all.erase(&next);
      continue;
    }
    const ReceivedTable::Stream& stream = *next.table.stream;
    send_table_message(fabric_, stream.copy->gate->peer(), next.id, stream.epoch,
                       {stream.number, stream.copy->request});
    asked.push_back({&next, now + fabric_.stretched(ownership::kRepeat)});
  }
  if (all.empty()) turns_.erase(gate);
}

Result<> LastRoutesCopier::on_page(Time now, Customer& customer, const fib::Page& page) {
  std::optional<ReceivedTable::Copy>& copy = customer.table.stream->copy;
  const std::optional<fib::Update> update = fib::decode(page.update);
  if (!update) return fail("a page of the last routes is malformed");
  if (Result<> applied = customer.vrf->apply(now, *update); !applied) return applied;

  const Incarnation gate = copy->gate->incarnation();
  copy->request.from = page.next;
  if (page.next.part >= fib::Bookmark::Part::end) {
    customer.vrf->commit_table();
    copy.reset();
  }
  Turns& turns = turns_[gate];
  if (std::erase_if(turns.asked, [&](const Asked& each) { return each.customer == &customer; }) != 0)
    turns.waiting.push_back(&customer);
  ask_in_turn(now, gate);
  return Ok{};
}

void LastRoutesCopier::forget(const Customer& customer) {
  for (auto& [gate, turns] : turns_) {
    if (turns.all.erase(&customer) == 0) continue;
    std::erase(turns.waiting, &customer);
    std::erase_if(turns.asked, [&](const Asked& each) { return each.customer == &customer; });
  }
  std::erase_if(turns_, [](const auto& entry) { return entry.second.all.empty(); });
}

}  // namespace perch::io
