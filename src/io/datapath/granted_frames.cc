#include "io/datapath/granted_frames.h"

#include "ownership/term.h"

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

void GrantedFrames::on_sequel(Time now, CustomerId customer, Epoch owner, wire::Ticket ticket,
                              bool is_early) {
  if (is_early) return add(customer, owner, ticket, {now});
  const auto found = by_customer_.find(customer);
  if (found == by_customer_.end()) return;
  if (const auto copy = found->second.by_ticket.extract(ticket)) deduct(found->second, copy.mapped());
}

void GrantedFrames::add(CustomerId customer, Epoch owner, wire::Ticket ticket, Copy copy) {
  if (owner != ownership::term_of(owner)) return;  // a promoted owner has no shadow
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

Backlog GrantedFrames::on_owner(Time now, CustomerId customer, Epoch owner) {
  Backlog frames;
  const auto found = by_customer_.find(customer);
  if (found == by_customer_.end() || found->second.owner == owner) return frames;
  const bool is_promotion = owner == ownership::promoted(found->second.owner);
  for (const auto& [ticket, copy] : found->second.by_ticket) {
    if (is_promotion && !copy.frame.empty() && now - copy.since < kLongestWait)
      frames.push(now, {copy.port, copy.frame});
  }
  bytes_ -= found->second.bytes;
  by_customer_.erase(found);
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
