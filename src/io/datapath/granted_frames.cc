#include "io/datapath/granted_frames.h"

#include "wire/waiting_copy.h"

namespace perch::io {
namespace {

// An owner keeps 512 kB for this long, and does not say what it drops. That stays here until the next sweep.
constexpr Duration kLongestWait = 3s;
constexpr size_t kMostBytesEach = 1 << 20;
constexpr size_t kMostBytes = 32 << 20;
constexpr size_t kOverheadBytes = 128;

size_t cost_of(Bytes frame) { return frame.size() + kOverheadBytes; }

}  // namespace

void GrantedFrames::keep(Time now, CustomerId customer, Epoch owner, wire::Ticket ticket,
                         const wire::Frame& frame) {
  const auto found = by_customer_.find(customer);
  const size_t own = found != by_customer_.end() ? found->second.bytes : 0;
  // A customer may have only as much as is still free, so that a few cannot take it all.
  if (own < kMostBytesEach && own + bytes_ < kMostBytes)
    add(customer, owner, ticket, {now, frame.port, copy_of(frame.bytes)});
}

bool GrantedFrames::on_sequel(Time now, CustomerId customer, Epoch owner, wire::Ticket ticket,
                              bool is_early) {
  const auto found = by_customer_.find(customer);
  if (wire::WaitingCopy::has(ticket))
    is_early = found == by_customer_.end() || !found->second.by_ticket.contains(ticket);
  if (is_early) add(customer, owner, ticket, {now});
  if (is_early || found == by_customer_.end()) return true;
  Copies& copies = found->second;
  const auto copy = copies.by_ticket.find(ticket);
  if (copy == copies.by_ticket.end()) return true;
  if (copy->second.is_sent_again) return false;
  deduct(copies, copy->second);
  copies.by_ticket.erase(copy);
  return true;
}

void GrantedFrames::add(CustomerId customer, Epoch owner, wire::Ticket ticket, Copy copy) {
  Copies& copies = by_customer_.try_emplace(customer, Copies{owner}).first->second;
  const size_t cost = cost_of(copy.frame);
  if (copies.owner != owner || !copies.by_ticket.try_emplace(ticket, std::move(copy)).second) return;
  copies.bytes += cost;
  bytes_ += cost;
}

void GrantedFrames::deduct(Copies& copies, const Copy& copy) {
  copies.bytes -= cost_of(copy.frame);
  bytes_ -= cost_of(copy.frame);
}

Backlog GrantedFrames::on_owner(Time now, CustomerId customer, Epoch owner, Succession how) {
  Backlog frames;
  const auto found = by_customer_.find(customer);
  if (found == by_customer_.end() || found->second.owner == owner) return frames;
  if (how == Succession::by_other_gate) {  // through which the packets may have left
    bytes_ -= found->second.bytes;
    by_customer_.erase(found);
    return frames;
  }
  found->second.owner = owner;
  if (how == Succession::handover) return frames;
  for (auto& [ticket, copy] : found->second.by_ticket) {
    if (copy.frame.empty() || copy.is_sent_again || now - copy.since >= kLongestWait) continue;
    frames.push(now, {copy.port, copy.frame});
    copy.is_sent_again = true;
  }
  return frames;
}

void GrantedFrames::sweep(Time now) {
  for (auto& entry : by_customer_) {
    std::erase_if(entry.second.by_ticket, [&](const auto& each) {
      const bool is_overdue = now - each.second.since >= kLongestWait;
      if (is_overdue) deduct(entry.second, each.second);
      return is_overdue;
    });
  }
  std::erase_if(by_customer_, [](const auto& entry) { return entry.second.by_ticket.empty(); });
}

}  // namespace perch::io
