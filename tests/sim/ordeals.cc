#include "ordeals.h"

#include "saboteur.h"

namespace perch::sim {
namespace {

// Longer than any peer keeps a stale route for, so that only Perch can have withdrawn it in time.
constexpr Duration kRoutersAway = 190s;

void harm_controllers(Saboteur& saboteur) {
  saboteur.lose_etcd_answers();
  saboteur.several_times([&](Machine&) { saboteur.harm_controllers(); });
}

// A customer's frames take none of these paths, unless a move has chosen to send them there.
void hinder_moves(Saboteur& saboteur) {
  saboteur.slow_down_handovers();
  saboteur.several_times([&](Machine& party) {
    saboteur.chance(0.25) ? saboteur.harm_controllers() : saboteur.cut_from_its_kind(party);
  });
}

void take_out_one_node(Saboteur& saboteur) {
  saboteur.sometime([&](Machine& victim) { saboteur.take_out(victim); });
}

void cut_one_link(Saboteur& saboteur) {
  saboteur.sometime([&](Machine& victim) { saboteur.cut_one_link(victim); });
}

void take_out_host(Saboteur& saboteur) {
  saboteur.sometime_at(&Site::hosts, [&](Machine& victim) { saboteur.take_out(victim); });
}

void take_out_io_node(Saboteur& saboteur) {
  saboteur.sometime_at(&Site::io_nodes, [&](Machine& victim) { saboteur.take_out(victim); });
}

void stall_io_node(Saboteur& saboteur) {
  saboteur.sometime_at(&Site::io_nodes, [&](Machine& victim) { saboteur.pause(victim, 120ms); });
}

// As on a busy machine. A stall may end at any moment of a failover.
void stall_nodes(Saboteur& saboteur) {
  saboteur.several_times([&](Machine& victim) { saboteur.pause_briefly(victim); });
}

// The longest stalls that have been seen on idle machines.
void stall_one_node_for_long(Saboteur& saboteur) {
  saboteur.sometime([&](Machine& victim) { saboteur.pause(victim, 140ms); });
}

// Its kernel goes on forwarding, while the others replace it (rule 10).
void stop_gates_process(Saboteur& saboteur) {
  saboteur.sometime_at(&Site::io_nodes, [&](Machine& victim) {
    saboteur.chance(0.5) ? saboteur.pause_briefly(victim) : saboteur.pause_within_expiry(victim);
  });
}

void cut_one_uplink(Saboteur& saboteur) {
  saboteur.sometime_at(&Site::io_nodes, [&](Machine& victim) { saboteur.cut_uplink(victim); });
}

void cause_chaos(Saboteur& saboteur) {
  saboteur.lose_etcd_answers();
  saboteur.several_times([&](Machine& victim) {
    if (saboteur.chance(0.15)) return saboteur.harm_controllers();
    saboteur.chance(0.12) ? saboteur.split_site() : saboteur.harass(victim);
  });
}

void misconfigure_firewalls(Saboteur& saboteur) {
  saboteur.reject_at_cuts();
  saboteur.sometime([&](Machine&) { saboteur.split_site(); });
  if (saboteur.chance(0.5)) cause_chaos(saboteur);
}

// The gate wakes with frames of a host that may have been replaced meanwhile (rule 4).
void restart_hosts_in_a_pause(Saboteur& saboteur) {
  saboteur.sometime_at(&Site::io_nodes, [&](Machine& victim) {
    saboteur.pause_within_expiry(victim);
    saboteur.follow_up({}, 400ms, [&] { saboteur.restart_some(&Site::hosts); });
    if (saboteur.chance(0.3)) saboteur.follow_up({}, 400ms, [&] { saboteur.restart_some(&Site::io_nodes); });
  });
}

// A member that restarts forgets how it left a term, while others may be serving on the far side (rule 6).
void restart_nodes_in_a_split(Saboteur& saboteur) {
  saboteur.several_times([&](Machine&) {
    saboteur.split_site();
    saboteur.follow_up({}, 1s,
                       [&] { saboteur.restart_some(saboteur.chance(0.6) ? &Site::io_nodes : &Site::hosts); });
  });
}

void restart_site(Saboteur& saboteur) {
  saboteur.sometime([&](Machine&) { saboteur.switch_off_site(30s); });
}

void black_out(Saboteur& saboteur) {
  saboteur.sometime([&](Machine&) { saboteur.switch_off_site(140s); });
}

void black_out_with_routers(Saboteur& saboteur) {
  saboteur.sometime([&](Machine&) {
    saboteur.switch_off_site(140s);
    saboteur.cut_off_routers(kRoutersAway);
  });
}

// While the routers are away, the first replacements can send no End-of-RIB.
void black_out_twice(Saboteur& saboteur) {
  saboteur.sometime([&](Machine&) {
    if (saboteur.chance(0.7)) saboteur.cut_off_routers(kRoutersAway);
    saboteur.follow_up(saboteur.switch_off_site(100s), 100s, [&] { saboteur.switch_off_site(140s); });
  });
}

constexpr Limits kUnnoticed{.loss_window = kNoLoss, .keeps_sessions = true};

// With a third I/O node, every customer has a standby gate even while the operator drains one.
constexpr Ordeal with_standby(std::string_view name, double weight, void (*plan_faults)(Saboteur&),
                              Duration loss_window, uint32_t bfd_ms = 100) {
  return {.name = name,
          .weight = weight,
          .plan_faults = plan_faults,
          .limits = {.loss_window = loss_window, .keeps_sessions = true},
          .bfd = 0.5,
          .bfd_ms = bfd_ms,
          .least_io_nodes = 3,
          .pps = 1000};
}

constexpr Ordeal in_kernel(Ordeal ordeal) {
  ordeal.is_plain = true;
  return ordeal;
}

constexpr std::array kOrdeals{
    Ordeal{"controllers", 8, harm_controllers, kUnnoticed},
    Ordeal{.name = "moves",
           .weight = 10,
           .plan_faults = hinder_moves,
           .limits = kUnnoticed,
           .gate_moves = 0.6,
           .longest_hold = 425ms,  // a handover's 400 ms, by a slow clock
           .pps = 1000},
    // With two I/O nodes, one of them drained, there is no standby, and BFD would not outlast the repair.
    Ordeal{.name = "one_fault",
           .weight = 12,
           .plan_faults = take_out_one_node,
           .limits = {.keeps_sessions = true},
           .bfd = 0},
    Ordeal{.name = "one_link",
           .weight = 6,
           .plan_faults = cut_one_link,
           .limits = {.keeps_sessions = true},
           .bfd = 0},
    with_standby("host_down", 4, take_out_host, 100ms),
    with_standby("gate_down", 8, take_out_io_node, 100ms),
    with_standby("gate_stall", 3, stall_io_node, kNoLoss),
    with_standby("stalls", 4, stall_nodes, kNoLoss, /*bfd_ms=*/300),
    with_standby("uplink", 4, cut_one_uplink, 500ms),
    in_kernel(with_standby("paused_gate", 0, stop_gates_process, 100ms)),
    in_kernel(with_standby("long_stall", 0, stall_one_node_for_long, kNoLoss)),
    Ordeal{"chaos", 33, cause_chaos},
    Ordeal{"firewall", 8, misconfigure_firewalls},
    Ordeal{.name = "late_frames", .weight = 2, .plan_faults = restart_hosts_in_a_pause, .pps = 2000},
    Ordeal{.name = "split_restart",
           .weight = 2,
           .plan_faults = restart_nodes_in_a_split,
           .gate_moves = 0.7,
           .least_io_nodes = 3,
           .pps = 50},
    Ordeal{.name = "restart",
           .weight = 2,
           .plan_faults = restart_site,
           .limits = {.keeps_routes = true},
           .old_leader = 0.5,
           .pps = 20},
    Ordeal{.name = "blackout", .weight = 1, .plan_faults = black_out, .old_leader = 0.3, .pps = 20},
    Ordeal{.name = "routers_away",
           .weight = 0.5,
           .plan_faults = black_out_with_routers,
           .old_leader = 0.3,
           .pps = 20},
    Ordeal{
        .name = "two_blackouts", .weight = 0.5, .plan_faults = black_out_twice, .old_leader = 0.3, .pps = 20},
};

}  // namespace

std::span<const Ordeal> ordeals() { return kOrdeals; }

}  // namespace perch::sim
