// Every command and option of `perch`. The help, the manual page and the completion are all made from this.

#include "cli/syntax.h"

#include "cli/command_line.h"
#include "cli/configuring/reflector.h"
#include "config/borders.h"
#include "manual/manual.h"
#include "version/build_name.h"

namespace perch::cli {
namespace {

constexpr char kPeersCircuit[] = "The peer's, if several have its link-local address";

class Syntax : public CommandLine {
 public:
  Syntax() {
    add_common_options();
    add_views();
    add_revisions();
    add_config();
    add_show();
    add_diagnosis();
    add_operations();
    add_session_commands();
    add_patching();
    add_keys();
    add_access();
    manual::add_options(app_);
  }

 private:
  // A script's variable that is not set must not stand for the default, which may reach much further.
  static std::string not_empty(const std::string& text) { return text.empty() ? "is empty" : ""; }

  CLI::Option* add_customer_option(CLI::App& command, const char* description) {
    return with_intent(command, Intent::revisit)
        .add_option("--customer", arguments_.customer, description)
        ->check(not_empty)
        ->type_name("[SITE/]NAME");
  }

  void add_common_options() {
    app_.set_version_flag("--version", build_name());
    app_.add_option("--config", arguments_.api.config,
                    "Your sites and tokens; by default ~/.config/perch/config.yaml")
        ->envname("PERCH_CONFIG")
        ->type_name("FILE");
    app_.add_option("--site", arguments_.api.sites,
                    "Which of those sites; by default all. A name can say so too: ams/host-3")
        ->envname("PERCH_SITE")
        ->check(not_empty)
        ->type_name("NAME,...");
    add_duration(app_, "--patience", arguments_.api.patience_s,
                 "How long each of several sites has to answer, or is unreachable")
        ->envname("PERCH_PATIENCE")
        ->capture_default_str();
    app_.add_option("--api", arguments_.api.addresses, "Ask only these of the site's controllers, in turn")
        ->envname("PERCH_API")
        ->type_name("ADDRESS[:PORT],...");
    app_.add_flag("--json", arguments_.json, "Print the result as JSON");
    app_.fallthrough()->require_subcommand(1);
    app_.footer(
        "Example:\n  perch --config ams/admin.yaml status\n\n"
        "Exits 0 on success, 1 if it failed, was refused or has an unknown outcome, 2 on bad input, and 3 "
        "if a patch has stopped in good order with nodes left.");
  }

  void add_views() {
    add("status", status,
        "Each site's health and problems; exits 1 if one is down, leaderless or unreachable", "status");
    add("nodes", nodes, "The controllers, hosts and I/O nodes", "nodes");
    add_filter(add("find", find, "List the customers that match, in whatever site; exits 1 if none does",
                   "find acme"),
               "search",
               "Part of a name, a circuit's name or a description; a VNI, AS, route target or RD; or the "
               "address or prefix of a "
               "circuit, a switch or a sandbox")
        ->required();
    add("check", check,
        "List the VPNs that span sites; exits 1 if sites' numbers, addresses or targets collide", "check");
    auto& happenings =
        add("events", events, "Moves, failovers, changes of sessions, and all else that has happened lately",
            "events --customer acme --follow");
    add_filter(happenings, "--customer", "Only this customer's");
    add_filter(happenings, "--node", "Only those that name this node");
    add_filter(happenings, "--kind", "Only these kinds, as in bgp_down,bfd_down");
    add_duration(happenings, "--since", arguments_.within_s, "Only those of the last 90s, 10m or 2h");
    add_filter(happenings, "--limit", "Only the latest so many; 1000 at most");
    add_filter(happenings, "--skip", "Leave out the latest so many");
    happenings.add_flag("-f,--follow", arguments_.wait, "Go on printing them as they happen");
    add("incidents", incidents, "The latest faults, and what each customer felt of them", "incidents");
  }

  void add_revisions() {
    auto& applying = with_fleet_checks(
        with_edit_options(add("apply", apply, "Store a site or customers: all of the files, or nothing",
                              "apply -f customers.yaml --confirm-within 5m --wait")));
    applying
        .add_option(
            "-f,--file", arguments_.files,
            "YAML or JSON files, or folders of them; - is standard input. Each site gets one revision")
        ->type_name("FILE")
        ->required();
    // Applies a file that is out of date. Off, as that undoes others' changes. Give it once `perch diff`
    // shows only what you want. Nothing was measured; see journal/bugs/stale-file.md.
    applying.add_flag("--force", arguments_.force, "Overwrite what has changed since the file's `based_on`");
    applying.add_flag("--prune", arguments_.prune, "Also delete the site's customers that the file lacks");
    CLI::App& comparing =
        add("diff", diff, "Show what applying a file would change", "diff -f customers.yaml");
    comparing.add_flag("--prune", arguments_.prune, "As for apply");
    comparing.add_option("-f,--file", arguments_.files, "As for apply, but of one site")
        ->type_name("FILE")
        ->required();
    auto& keeping =
        add("confirm", confirm, "Keep a change that was made with --confirm-within", "confirm 12");
    add_customer_option(keeping, "The one that has changed this customer")
        ->excludes(keeping
                       .add_option("revision", arguments_.revision,
                                   "By default your own latest, if no other could be meant")
                       ->check(not_empty));
    auto& past = add("history", history, "The latest revisions of the config, or what one of them changed",
                     "history 12");
    add_customer_option(past, "Only those that have changed this customer")
        ->excludes(past.add_option("revision", arguments_.revision));
    auto& undoing =
        with_edit_options(add("rollback", rollback, "Make the config what it was, as a new revision",
                              "rollback --customer acme --check"));
    auto* to = undoing
                   .add_option("revision", arguments_.revision,
                               "By default the one before the latest, if that is yours")
                   ->check(not_empty);
    auto* one =
        add_customer_option(undoing, "Only this customer; by default its last change, if that is yours");
    undoing.add_option("--only", arguments_.only_revision, "Undo this one revision, and keep the later ones")
        ->type_name("REVISION")
        ->check(not_empty)
        ->excludes(to, one);
    undoing.add_flag("--unchecked", arguments_.unchecked,
                     "Do not compare its public prefixes with the other sites'");
    auto& renaming = with_edit_options(
        add("rename-tenant", rename_tenant,
            "Give a tenant another name, or merge it into another; its customers stay the same",
            "rename-tenant acme acme-group --wait"));
    renaming.add_option("tenant", arguments_.name, "For a customer that names none, its own name")
        ->required();
    renaming.add_option("to", arguments_.new_name)->required();
    renaming.add_flag("--unchecked", arguments_.unchecked,
                      "Do not ask the other sites whose the new name is");
    auto& spreading =
        with_timeout(add("spread", spread, "Move tenants, live, until the pairs of borders have equal shares",
                         "spread --pairs 2"));
    spreading
        .add_option("--pairs", arguments_.pairs, "Use only the first so many, so that the others can go")
        ->check(CLI::Range(1, int{config::kMostPairs}));
    spreading.add_flag("--check", arguments_.dry_run, "Show the first step, and change nothing");
    add("backup", backup, "Save the site's config, secrets included, in a new file that only you can read",
        "backup ams.backup")
        .add_option("file", arguments_.file)
        ->required();
    auto& restoring = with_edit_options(
        add("restore", restore, "Make the site what a backup says", "restore ams.backup --wait"));
    with_fleet_checks(restoring).add_option("file", arguments_.file)->required();
    // Sets a running site back. Off, as it deletes customers that are newer than the backup. Give it when the
    // backup is to be the whole truth. Nothing was measured; see journal/bugs/restore-with-replace.md.
    restoring.add_flag("--replace", arguments_.replace,
                       "Even if it has customers; those not in the backup are deleted");
    // Spares a customer that moves house new tokens. Off, as the new circuits may be another party's. Give it
    // if they are not. Nothing was measured; see journal/tenant-is-identity.md.
    for (CLI::App* command : {&applying, &undoing, &restoring}) {
      command->add_flag("--keep-tokens", arguments_.keep_tokens,
                        "Even those of a customer that is left with none of its circuits");
    }
  }

  void add_config() {
    auto& get = add_group("get", "Print config, in a form that can be applied again, or list customers");
    auto& listing = add(get, "customers", get_customers, "List the customers and where they run",
                        "get customers --node host-3");
    add_filter(listing, "--node", "Only those with a part on this node");
    listing.add_flag_callback(
        "--troubled", [this] { arguments_.filters["troubled"] = "true"; },
        "Only those that lack an owner, a shadow, a standby gate, a session or any enabled circuit");
    with_customer(
        add(get, "customer", get_customer, "One customer's config", "get customer acme > acme.yaml"));
    add(get, "borders", get_borders, "List the borders and where they run", "get borders");
    add(get, "site", get_site, "The site's config", "get site");
    add(get, "config", get_config, "The site and all its customers", "get config > site.yaml");

    auto& remove = add_group("delete", "Delete a customer, the site, or the record of a node");
    with_customer(
        add(remove, "customer", delete_customer, "End a customer's service", "delete customer acme"),
        Intent::remove);
    add(remove, "site", delete_site, "Delete the site, once it has no customers", "delete site");
    add(remove, "node", delete_node, "Forget a node that is down and holds nothing", "delete node host-3")
        .add_option("node", arguments_.node)
        ->required();

    auto& reflector =
        add("reflector-config", reflector_config, "Print a route reflector's config for the site's customers",
            "reflector-config bird --reflector 100.64.0.2 > bird.conf");
    reflector.add_option("daemon", arguments_.daemon)->required()->check(CLI::IsMember(reflector_daemons()));
    reflector.add_option("--reflector", arguments_.reflector,
                         "Which of the site's reflectors; by default the first");
    // Allows a fourth daemon. Off, as dead routes would stay for ever. Give it for a version that you have
    // seen withdraw them. Nothing was measured; see journal/bugs/openbgpd-as-reflector.md.
    reflector.add_flag("--despite-lost-withdrawals", arguments_.despite_lost_withdrawals,
                       "Print for openbgpd, though version 7.7 never withdraws a VPN route");
    reflector.add_option("-f,--file", arguments_.file,
                         "Read what `perch get config` printed, instead of asking the site");
  }

  void add_show() {
    auto& show = add_group("show", "Look inside a customer's sandbox");
    with_customer(add(show, "peers", show_peers, "BGP sessions", "show peers acme"));
    with_customer(add(show, "peer", show_peer, "All about one BGP session", "show peer acme 10.0.0.2"))
        .add_option("address", arguments_.peer)
        ->required();
    auto& changes = with_customer(add(show, "history", show_history,
                                      "When and why BGP and BFD sessions changed, the latest first",
                                      "show history acme --peer 10.0.0.2"));
    add_filter(changes, "--peer", "Only this peer's");
    changes.add_option("--limit", arguments_.limit, "Stop after this many");
    add_filter(changes, "--after", "Go on from where --limit stopped");
    auto& routes = with_pages(
        with_customer(add(show, "routes", show_routes, "Routes, and why each won, lost or was filtered",
                          "show routes acme 10.1.0.0/16")));
    auto* peer = add_filter(routes, "--peer", "Only this peer's");
    add_filter(routes, "--circuit", kPeersCircuit);
    auto* view =
        add_filter(routes, "--view", "table: after the import policy (the default); or one of the next two");
    auto* received =
        add_choice(routes, "--received", "view", "As they came, before the import policy")->excludes(view);
    add_choice(routes, "--advertised", "view", "What the peer is sent, after the export policy")
        ->excludes(view, received)
        ->needs(peer);
    with_pages(with_customer(add(show, "fib", show_fib, "The forwarding table", "show fib acme 10.1.2.3")));
    with_customer(
        add(show, "circuits", show_circuits, "Circuits, their counters and drops", "show circuits acme"));
    with_customer(
        add(show, "neighbours", show_neighbours, "ARP, neighbour discovery and BFD", "show neighbours acme"))
        .alias("neighbors");
    with_customer(add(show, "bmp", show_bmp, "The connection to the BMP collector", "show bmp acme"));
  }

  void add_diagnosis() {
    auto& explaining = with_customer(add(
        app_, "explain", explain, "Why each path of a prefix won, lost or was filtered, and who is sent it",
        "explain acme 10.1.0.0/16"));
    add_filter(explaining, "prefix", "A prefix; or an address, for its longest match")->required();

    auto& tracing =
        with_customer(add("trace", trace, "What would happen to a packet; none is sent or counted",
                          "trace acme 10.1.0.5 10.2.0.7 --protocol tcp --port 22"));
    add_filter(tracing, "source", "The packet's source address")->required();
    add_filter(tracing, "destination", "And its destination")->required();
    add_filter(tracing, "--circuit", "Where it arrives, or core; by default where its source is routed");
    add_filter(tracing, "--protocol", "icmp (the default), tcp, udp or a number");
    add_filter(tracing, "--port", "The destination port; 443 unless given");
    add_filter(tracing, "--source-port", "49152 unless given");
    add_filter(tracing, "--ttl", "64 unless given");
    add_filter(tracing, "--dscp", "A name such as ef, or a number; 0 unless given");
    add_filter(tracing, "--size", "In bytes, with the IP header; 100 unless given");
    tracing.add_flag_callback(
        "--may-fragment", [this] { arguments_.filters["may_fragment"] = "true"; }, "IPv4 without DF");

    auto& pinging = with_customer(add(
        "ping", ping, "Ping from a customer's sandbox; exits 1 if nothing replies", "ping acme 10.2.0.7"));
    pinging
        .add_option_function<std::string>("address",
                                          [this](const std::string& to) { arguments_.filters["to"] = to; })
        ->required();
    add_filter(pinging, "--source", "One of the sandbox's addresses on the customer's circuits");
    add_filter(pinging, "--size", "Bytes of data; 56 unless given");
    add_filter(pinging, "--ttl", "64 unless given");
    add_filter(pinging, "--timeout-ms", "To wait for each answer; 1000 unless given, 2000 at most");
    pinging.add_option("-c,--count", arguments_.count, "0 goes on until Ctrl-C")->capture_default_str();
    pinging.add_option("-i,--interval", arguments_.interval_s, "In seconds")
        ->check(CLI::Range(0.0, 3600.0).description(""))
        ->capture_default_str();

    auto& capturing = with_timeout(
        with_customer(add("capture", capture, "Write a customer's frames as pcapng, until Ctrl-C",
                          "capture acme --circuit london | tshark -r -")));
    capturing.add_option("-w,--write", arguments_.file, "In place of standard output")->type_name("FILE");
    capturing.add_option("--circuit", arguments_.name, "Only this circuit's, or core");
    capturing.add_option("-c,--count", arguments_.limit, "Stop after this many frames");
  }

  void add_patching() {
    with_timeout(
        with_nodes(add("refill", refill, "Give hosts their share of owners and shadows", "refill host-3")));

    PatchArguments& options = arguments_.patch;
    auto& patching =
        with_timeout(add("patch", patch, "Take every node through drain, your command, return and refill",
                         "patch --at-once 2 --run 'ssh {node} sudo upgrade-and-reboot'"));
    patching
        .add_option("--run", options.command,
                    "For /bin/sh; it must restart {node}. Also {address}, {role}, {rack} and {site}")
        ->required()
        ->type_name("COMMAND");
    patching
        .add_option("--at-once", options.at_once,
                    "Hosts or I/O nodes at a time, at most; controllers go one by one")
        ->check(CLI::PositiveNumber.description(""))
        ->capture_default_str();
    auto* by = patching.add_option("--by", options.unit, "Take every role of a whole rack at a time")
                   ->check(CLI::IsMember({"rack"}))
                   ->excludes("--at-once");
    // Patches a full site in few waves. Off, as a rack that is lost meanwhile then costs packets or sessions.
    // Give it if that risk is worth the hours; see journal/patching-by-rack.md.
    patching.add_flag("--allow-short", options.allow_short, "Even if the rest has no room to lose a rack")
        ->needs(by);
    patching
        .add_option("--sites-at-once", options.sites_at_once,
                    "Sites at a time; trouble in one stops them all")
        ->check(CLI::PositiveNumber.description(""))
        ->capture_default_str();
    patching
        .add_option("--to", options.version,
                    "What the new `perchd --version` prints; it is refused unless it suits every site")
        ->check([](const std::string& text) { return text.empty() ? "is empty" : ""; })
        ->type_name("VERSION");
    patching.add_option("--only", options.roles, "Only nodes of these roles")
        ->delimiter(',')
        ->check(CLI::IsMember({"host", "io", "controller"}));
    patching
        .add_option("--rack", options.racks, "Only nodes of these racks; --resume without it does the rest")
        ->delimiter(',')
        ->type_name("RACK");
    add_duration(patching, "--soak", options.soak_s, "After each wave, let it serve customers for this long");
    patching
        .add_option("--check", options.check,
                    "For /bin/sh, after each wave and its soak; the patch stops unless it exits 0. It takes "
                    "what --run does, and {nodes}")
        ->type_name("COMMAND");
    auto* until = patching
                      .add_option("--until", options.until,
                                  "Begin no wave that would end later: 05:00 (local), 05:00Z, 05:00+01:00, "
                                  "2027-01-11T05:00 or +4h")
                      ->type_name("TIME");
    add_duration(patching, "--wave-time", options.wave_time_s,
                 "The least to allow for a wave, without its soak; by default --timeout, until one is timed")
        ->needs(until);
    patching.add_option("--skip", options.skipped, "Nodes to leave out")->delimiter(',')->type_name("NODE");
    patching.add_option("--allow-resets", options.allowed_resets,
                        "Session resets to put up with in each site, beside those that routers chose");
    patching.add_option("--log", options.log, "Where it keeps its place")
        ->type_name("FILE")
        ->capture_default_str();
    patching.add_flag("--resume", options.resume, "Go on from where it stopped");
    patching.add_flag("--dry-run", arguments_.dry_run, "Only list the steps");

    auto& reporting =
        add("patch-report", patch_report,
            "How each site's latest patch went, also one that runs or was killed", "patch-report");
    auto* all = reporting.add_flag("--all", arguments_.earlier, "The last ten runs, the latest first");
    reporting.add_option("--log", arguments_.file, "Read an unfinished patch's log, and ask no site")
        ->type_name("FILE")
        ->excludes(all);
  }

  void add_operations() {
    with_timeout(with_customer(add("move", move, "Move a customer without a reset, and wait for it",
                                   "move acme --to host-2"),
                               Intent::change))
        .add_option("--to,to", arguments_.node,
                    "A host, or an I/O node to move its gate; by default the best host");
    auto& draining = with_timeout(
        with_nodes(add("drain", drain, "Empty nodes; exits 0 only when they are safe to switch off",
                       "drain host-3 --timeout 5m")));
    draining.add_flag("--dry-run", arguments_.dry_run, "Only say what would block it");
    // Lets a script go on. Off, as the drain may be what lost them. Give it once you know that the customers'
    // own routers are at fault. Nothing was measured; see journal/lost-sessions-in-a-drain.md.
    draining.add_flag("--allow-lost-sessions", arguments_.allow_lost_sessions,
                      "Exit 0 though customers have fewer BGP sessions than before the drain");
    // Empties a node in a site with no room. Off, as one more failure then resets sessions. Give it if the
    // node must go before room can be added. Nothing was measured; see
    // journal/bugs/drain-takes-last-standby.md.
    draining.add_flag("--unprotected", arguments_.unprotected,
                      "Go ahead even if customers are left without a shadow");
    with_nodes(add("undrain", undrain, "Return nodes to service", "undrain host-3"));
    with_nodes(add("fence", fence,
                   "Declare silent nodes gone. Switch them off first, or a customer may get two owners",
                   "fence host-3 io-1"));
    with_customer(add("pardon", pardon, "Let a customer that crashed hosts share them again", "pardon acme"),
                  Intent::change);
  }

  void add_session_commands() {
    auto& clearing = with_customer(add("clear", clear, "Reset BGP sessions, or have their routes sent again",
                                       "clear acme 10.0.0.2 -m 'ticket 4711'"),
                                   Intent::change);
    clearing.add_option("peer", arguments_.peer, "An address; or all, for the customer's own routers")
        ->required();
    auto* message =
        clearing.add_option("-m,--message", arguments_.comment, "For the router's log (RFC 9003)");
    auto* in =
        add_choice(clearing, "--soft-in", "kind", "Only ask it for its routes again")->excludes(message);
    auto* out =
        add_choice(clearing, "--soft-out", "kind", "Only send it our routes again")->excludes(message, in);
    add_choice(clearing, "--prefix-limit", "kind", "Only let back a session that a limit has closed")
        ->excludes(message, in)
        ->excludes(out);

    auto& disabling = add("disable", disable, "Shut down a peer or a circuit, as a revision of the config",
                          "disable acme 10.0.0.2 -m 'back at 03:00'");
    auto& enabling = add("enable", enable, "Undo `perch disable`", "enable acme london");
    for (CLI::App* command : {&clearing, &disabling, &enabling})
      add_filter(*command, "--circuit", kPeersCircuit);
    for (CLI::App* command : {&disabling, &enabling}) {
      with_customer(*command, Intent::change)
          .add_option("what", arguments_.peer, "A peer's address, or a circuit's name")
          ->required();
    }
    disabling.add_option("-m,--message", arguments_.comment,
                         "For `perch history`, and for a peer's log (RFC 9003)");
  }

  void add_keys() {
    using enum security::NodeRole;
    auto& first =
        with_folder(add("init", init, "Make a new site's keys, its nodes' files and an admin token",
                        "init ams --site ams --controller c0=192.0.2.1@r0 --io io-0=192.0.2.11@r0 --host "
                        "host-0=192.0.2.21@r0"));
    add_new_nodes(first, controller)->required();
    auto& later = with_folder(add("add-node", add_node, "Make the key and file of another node",
                                  "add-node ams --host host-9=192.0.2.30@r1"));
    for (CLI::App* command : {&first, &later}) {
      add_new_nodes(*command, io);
      add_new_nodes(*command, host);
    }
    with_folder(add("renew", renew, "Give nodes new keys and certificates", "renew ams host-0"))
        .add_option("node", arguments_.nodes)
        ->required();
    auto& revoking = with_folder(
        add("revoke", revoke, "Take back nodes' certificates, in a list for all nodes", "revoke ams host-0"));
    revoking.add_option("node", arguments_.nodes)->required();
    revoking.add_flag("--earlier", arguments_.earlier, "Only those that `perch renew` has replaced");

    auto& replacing = with_timeout(
        with_folder(add("replace-controller", replace_controller,
                        "Put a new machine in the place of a controller that is down",
                        "replace-controller ams c1=192.0.2.9 --run 'install-perch ams/{node} {address}'")));
    replacing
        .add_option("controller", arguments_.node, "Without an address, the new machine has the old one's")
        ->type_name("NAME[=ADDRESS[@RACK]]")
        ->required();
    replacing
        .add_option("--run", arguments_.command,
                    "For /bin/sh; it must copy the node's folder to {address} and start perchd there. Then "
                    "wait until "
                    "{node} votes")
        ->type_name("COMMAND");
    replacing
        .add_flag("--unchecked", arguments_.unchecked,
                  "Do not ask the site, which has no leader; you vouch that the old machine is off")
        ->excludes("--run");
  }

  void add_access() {
    auto& token = add_group("token", "Say who may use the site");
    auto& create = add(token, "create", create_token, "Make a token, and write it to a context file",
                       "token create acme-noc --role customer --customer acme --out acme.yaml");
    create.add_option("name", arguments_.name, "What the audit log will call its holder")->required();
    create
        .add_option("--role", arguments_.role,
                    "A provisioner changes customers; an operator reads, drains, moves and fences; a reader "
                    "only reads; a "
                    "customer reads its own sandbox")
        ->required()
        ->check(CLI::IsMember({"admin", "provisioner", "operator", "reader", "customer"}));
    create.add_option("--customer", arguments_.customer, "For the role customer");
    add_duration(create, "--expires", arguments_.expires_in_s, "End it after this long, such as 12h or 90d")
        ->check(CLI::Range(1.0, 1e9).description(""));
    create.add_option("-o,--out", arguments_.file, "A new file")->required()->type_name("FILE");
    add(token, "list", list_tokens, "The tokens that are not revoked", "token list");
    add(token, "revoke", revoke_token, "End a token at once", "token revoke acme-noc")
        .add_option("name", arguments_.name)
        ->required();
    add(token, "reinstate", reinstate_token,
        "Let a token work again that was suspended when writes were lost", "token reinstate acme-noc")
        .add_option("name", arguments_.name)
        ->required();
    add("whoami", who_am_i, "The name and role of your token", "whoami");
    add("audit", audit, "Who changed what, and who was turned away", "audit");
  }
};

}  // namespace

bool run_command(int argc, char** argv) { return Syntax().run(argc, argv); }

}  // namespace perch::cli
