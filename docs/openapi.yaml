openapi: 3.1.0
info:
  title: Perch
  version: "1"
  description: >
    The API of one site. Any controller takes any request and passes it to the leader. A change without a
    `ticket` is refused with 428, and one is safe to repeat if each try has the same.
    api.md has the rules that all requests share, and config.md the
    keys of a site and a customer. `x-role` is the least role that may ask.
servers:
  - url: https://{controller}:7480
    variables: {controller: {default: 192.0.2.1}}
security: [{token: []}]

paths:
  /v1/status:
    get:
      summary: The verdict, the counts and each problem. Answered even without a leader
      x-role: reader
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: &error {$ref: "#/components/responses/Error"}
  /v1/events:
    get:
      summary: What has happened lately
      description: >
        The latest `limit` (1,000), the oldest first. `skip` leaves out the latest so many, and `earlier` counts the rest. To
        follow them, pass the answer's `last` as `after`, with its `generation`; `wait_s` (up to 10) then waits for one. With
        `after` and no `skip`, the answer has the next `limit` instead, `last` is where they end, and `later` counts the rest.
        `has_gap` says that some event after `after` has been forgotten, though perhaps none that was asked for. Besides
        those of sessions (sessions.md), the kinds are leading, era, node, format, config, placed, promoted, failed_over,
        repaired, recovered, deleted, drain, undrain, drained, packing, refill, refilled, fenced, cloned, pardoned, patch,
        path_lost, path_lossy, path_restored, switch_silent, not_in_flood_list, path_mtu, diverged, copying, handover, moved and
        move_failed. A move's `cause` is requested, drain, refill, unprotected, crowded, preferred, racks, idle_gate, load, room,
        standby, lagging or cut_link. Only a move of the owner alone has `pause_s`, and a follower may get the event before that
        is known.
      x-role: reader
      parameters:
        - {name: after, in: query, schema: &count {type: integer, minimum: 0}}
        - {name: wait_s, in: query, schema: {type: integer, minimum: 0, maximum: 10}}
        - {name: generation, in: query, schema: *count, description: That of the answer whose `last` is `after`}
        - &of_customer {name: customer, in: query, schema: {type: string}}
        - {name: node, in: query, schema: {type: string}}
        - {name: kind, in: query, schema: {type: string}, description: One or more with commas between them}
        - {name: within_s, in: query, schema: *count}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 1000, default: 1000}}
        - {name: skip, in: query, schema: *count}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Events"}}}}
        default: *error
  /v1/incidents:
    get:
      summary: The last ten faults that customers felt, the latest first
      x-role: reader
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Incidents"}}}}
        default: *error
  /v1/metrics/circuits:
    get:
      summary: Every circuit's counters, for Prometheus
      x-role: reader
      parameters: [*of_customer]
      responses: &metrics
        "200": {description: OK, content: {text/plain: {schema: {type: string}}}}
        default: *error
  /v1/metrics/peers:
    get:
      summary: Every peer's counters, for Prometheus
      x-role: reader
      parameters: [*of_customer]
      responses: *metrics
  /v1/moves:
    get:
      summary: Moves under way, and totals
      description: >
        The totals outlive a leader. It is cheap enough to poll every few milliseconds. Each of `copies_diverged` is a replica
        that could not replay its owner's journal, which is a bug in Perch, or that refused the state of another build.
      x-role: reader
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Moves"}}}}
        default: *error

  /v1/ticket:
    get:
      summary: A ticket for one change and all its tries
      x-role: reader
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [ticket], properties: {ticket: {type: string}}}}}}
        default: *error
  /v1/apply:
    post:
      summary: Stores all of a document or nothing
      description: >-
        A route target that another customer uses is refused with 400 unless each names the other in
        `vpn.shared_targets`. One that another gave up within the last 120 s is refused with 409.
      x-role: provisioner
      parameters:
        - &dry_run {name: dry_run, in: query, schema: &flag {type: boolean}}
        - &ticket {name: ticket, in: query, required: true, schema: {type: string}, description: From /v1/ticket. No try with it can undo a later change. A dry run may leave it out}
        - &diff {name: diff, in: query, schema: *flag}
        - &comment {name: comment, in: query, schema: &text {type: string}}
        - &request_id {name: request_id, in: query, schema: *text, description: A repeat gets the first answer and another change gets 400}
        - &confirm_within {name: confirm_within_s, in: query, schema: {type: integer, minimum: 1, maximum: 86400}}
        - &keep_tokens {name: keep_tokens, in: query, schema: *flag, description: Even those of a customer that is left with none of its circuits}
        - &compared {name: compared, in: query, schema: *text, description: "No other site has any public prefix that this gives out: the `reservation` of the refusal, or `true`"}
        - &first_names {name: first_names, in: query, schema: *text, description: "PRESENT:FIRST,... for tenants that other sites know by these names"}
        - {name: force, in: query, schema: *flag, description: Ignore `based_on`}
        - {name: prune, in: query, schema: *flag, description: Also delete the customers that the document lacks}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/DocumentConfig"}}
          application/yaml: {schema: {$ref: "#/components/schemas/DocumentConfig"}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Revision"}}}}
        default: *error
  /v1/config:
    get:
      summary: The whole site as one document
      x-role: reader
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/DocumentConfig"}}}}
        default: *error
  /v1/identities:
    get:
      summary: What must differ from other sites'
      x-role: reader
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Identities"}}}}
        default: *error
  /v1/site:
    get:
      summary: The site's own config
      x-role: reader
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Site"}}}}
        default: *error
    delete:
      summary: Deletes the site's config, once no customer is left
      x-role: admin
      parameters: [*ticket]
      responses: &deleted
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Deleted"}}}}
        default: *error

  /v1/history:
    get:
      summary: Revisions, oldest first
      x-role: reader
      parameters: [*of_customer]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/History"}}}}
        default: *error
  /v1/history/{revision}:
    parameters: [{name: revision, in: path, required: true, schema: *count}]
    get:
      summary: One revision, with its differences
      x-role: reader
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Revision"}}}}
        default: *error
  /v1/rollback:
    post:
      summary: Makes the config what it was at a revision
      description: >
        With `customer`, only that customer, and without `to` it undoes the last change of it, which must be the caller's and no
        rollback. `only` undoes that one revision. With `based_on`, 409 unless that is the latest revision. A provisioner gets 403
        unless all that would be undone is its own.
      x-role: provisioner
      parameters: [*ticket, *dry_run, *diff, *comment, *request_id, *confirm_within, *keep_tokens, *compared]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {to: *count, based_on: *count, customer: *text, only: *count}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Revision"}}}}
        default: *error
  /v1/tenants/{tenant}/rename:
    parameters: [{name: tenant, in: path, required: true, schema: *text}]
    post:
      summary: Gives a tenant another name, in its customers and their partners, which all stay the same customers
      description: >
        404 if no customer has or names that tenant. If the new name is another tenant's, the two merge.
      x-role: provisioner
      parameters: [*ticket, *dry_run, *diff, *comment, *request_id, *confirm_within, *first_names]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [to], properties: {to: *text}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Revision"}}}}
        default: *error
  /v1/confirm:
    post:
      summary: Keeps a revision that awaits confirmation
      description: >
        409 if it is too late. Another token's trial needs `revision`. Without that or `customer` it is the caller's own latest. That is 409 if the caller may confirm
        another that is open, or if another of its own has lapsed since this one began.
      x-role: provisioner
      parameters: [*ticket]
      requestBody:
        content: {application/json: {schema: {type: object, properties: {revision: *count, customer: *text}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, properties: {revision: *count}}}}}
        default: *error
  /v1/backup:
    get:
      summary: The whole site, with its passwords
      x-role: admin
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/DocumentConfig"}}}}
        default: *error
  /v1/restore:
    post:
      summary: Puts a backup in place
      description: >
        409 if the site has customers, unless `replace` is true.
      x-role: admin
      parameters: [*ticket, *dry_run, *diff, *comment, *request_id, *confirm_within, *keep_tokens, *compared, {name: replace, in: query, schema: *flag}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DocumentConfig"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Revision"}}}}
        default: *error

  /v1/customers:
    get:
      summary: Customers by name, without their config
      description: >
        `deleting` lists deleted customers that may still be routing. The borders are apart, as `borders`.
      x-role: reader
      parameters:
        - {name: node, in: query, schema: *text, description: With any part on this node}
        - {name: search, in: query, schema: *text, description: "Part of a name or description; a VNI, AS, route target or RD; or the address or prefix of a circuit, a switch or a sandbox"}
        - {name: troubled, in: query, schema: *flag, description: "Only those that lack an owner, a shadow, a standby gate or a session, or whose circuits are all disabled"}
        - {name: limit, in: query, schema: {type: integer, minimum: 1}, description: All unless given}
        - &after {name: after, in: query, schema: *text, description: The `next` of the page before}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Customers"}}}}
        default: *error
  /v1/borders:
    get:
      summary: The site's borders, whose `sessions` are those to routers outside
      x-role: reader
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Borders"}}}}
        default: *error
  /v1/borders/spread:
    post:
      summary: Moves some tenants to other pairs of borders, as one step toward even shares
      description: >
        Repeat it until nothing is `changed`. With `pairs`, only the first so many keep customers.
        409 while a customer is still `leaving` a pair, or if a border lacks a session that the move needs.
      x-role: admin
      parameters: [*ticket, *dry_run, *diff, *comment, *request_id, *confirm_within]
      requestBody:
        content: {application/json: {schema: {type: object, properties: {pairs: *count}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Revision"}}}}
        default: *error
  /v1/placements:
    get:
      summary: Where the customers are; cheap enough to follow closely
      description: >
        With `since`, only those that have changed, unless `whole` is true.
      x-role: reader
      parameters:
        - {name: since, in: query, schema: *text, description: The `cursor` of the last answer}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Placements"}}}}
        default: *error

  /v1/customers/{name}:
    parameters: [&name {name: name, in: path, required: true, schema: *text}]
    get:
      summary: One customer
      x-role: customer
      parameters: [{name: config, in: query, schema: {type: boolean, default: true}}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Customer"}}}}
        default: *error
    delete:
      summary: Deletes a customer
      x-role: provisioner
      parameters: [*ticket]
      responses: *deleted
  /v1/customers/{name}/move:
    parameters: [*name]
    post:
      summary: Moves the owner to a host, or the gate to an I/O node
      description: >
        Without `to`, the controller chooses a host. It answers once the request is stored. The move is over when the customer has
        no `move`, and worked if `owner` or `gate` is then `to`. A customer takes one requested move at a time. Once moved, it is
        no longer drawn back to its `preferred_host`, until that key changes.
      x-role: operator
      parameters: [*ticket]
      requestBody:
        content: {application/json: {schema: {type: object, properties: {to: &node {type: [string, "null"]}}}}}
      responses:
        "200":
          description: The request is stored
          content:
            application/json:
              schema: {type: object, required: [customer, from, to], properties: {customer: *text, from: *text, to: *text}}
        default: *error
  /v1/customers/{name}/pardon:
    parameters: [*name]
    post:
      summary: Ends a quarantine
      x-role: admin
      parameters: [*ticket]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, required: [customer], properties: {customer: *text}}}}
        default: *error
  /v1/customers/{name}/clear:
    parameters: [*name]
    post:
      summary: Resets BGP sessions, or has their routes sent again
      description: >
        `peer` is an address or `all`. It answers once the shadow has the command too.
      x-role: operator
      parameters: [*ticket]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Clear"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Cleared"}}}}
        default: *error
  /v1/customers/{name}/disable:
    parameters: [*name]
    post:
      summary: Shuts down a peer or a circuit, as a revision of the config
      x-role: operator
      parameters: [*ticket]
      requestBody: &peer_or_circuit
        required: true
        content: {application/json: {schema: {type: object, properties: {peer: *text, circuit: *text, message: *text}}}}
      responses: &shutdown_set
        "200":
          description: OK
          content: {application/json: {schema: {type: object, required: [revision, changed], properties: {revision: *count, changed: *flag}}}}
        default: *error
  /v1/customers/{name}/enable:
    parameters: [*name]
    post:
      summary: Ends the shutdown of a peer or a circuit
      x-role: operator
      parameters: [*ticket]
      requestBody: *peer_or_circuit
      responses: *shutdown_set

  /v1/customers/{name}/show/peers:
    parameters: [*name]
    get:
      summary: BGP sessions
      description: >
        `since_s` is the time since the session entered or left Established, and `resets` how often it left. `last_error` says why
        it cannot come up, or else why it last left; `why_down` gives the likeliest cause, from ARP upward, and `held_down`
        whether a limit keeps it down. `unexplained_reset_s` is the age of the last reset that no operator ordered, and that the
        peer did not choose or earn. `counters` and `resets` may fall when `discontinuity_id` changes, at a failover or a
        replacement, or when the peer comes back after it was removed or its circuit was disabled.
        `stale_timer_s` runs until stale routes are tagged or removed, and `retry_in_s` until a session that broke a
        limit is tried again.
      x-role: customer
      parameters:
        - {name: peer, in: query, schema: *text}
        - &long_limit {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 500, default: 500}}
        - *after
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Peers"}}}}
        default: *error
  /v1/customers/{name}/show/routes:
    parameters: [*name]
    get:
      summary: Every path of each prefix, and why it won, lost or was filtered
      description: >
        The view `table` (the default) shows attributes after import, `received` as the peer sent them, and `advertised` as `peer`
        is sent them. A page can end among the paths of one prefix, and the next then begins with the rest.
      x-role: customer
      parameters:
        - &prefix {name: prefix, in: query, schema: *text, description: "A prefix, for all within it, or an address"}
        - {name: peer, in: query, schema: *text}
        - {name: view, in: query, schema: {enum: [table, received, advertised], default: table}, description: The last needs `peer`}
        - {name: circuit, in: query, schema: *text, description: With `advertised` if several peers have the address}
        - &limit {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 500, default: 100}}
        - *after
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Routes"}}}}
        default: *error
  /v1/customers/{name}/show/history:
    parameters: [*name]
    get:
      summary: Changes of BGP and BFD sessions, the latest first
      x-role: customer
      parameters: [{name: peer, in: query, schema: *text}, *limit, *after]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/SessionHistory"}}}}
        default: *error
  /v1/customers/{name}/show/awaited:
    parameters: [*name]
    get:
      summary: Which of up to 100 `customers` import routes that a border has discarded, and has yet to ask its peers for again
      x-role: customer
      parameters: [{name: customers, in: query, description: Names with commas between them, schema: *text}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Awaited"}}}}
        default: *error
  /v1/customers/{name}/show/claims:
    parameters: [*name]
    get:
      summary: The public prefixes within `prefix` that other sites announce to a border
      x-role: customer
      parameters: [*prefix, *limit, *after]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Claims"}}}}
        default: *error
  /v1/customers/{name}/show/fib:
    parameters: [*name]
    get:
      summary: The forwarding table
      x-role: customer
      parameters: [*prefix, *limit, *after]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Fib"}}}}
        default: *error
  /v1/customers/{name}/show/circuits:
    parameters: [*name]
    get:
      summary: Circuits, with their traffic and drops
      x-role: customer
      parameters: [*limit, *after]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Circuits"}}}}
        default: *error
  /v1/customers/{name}/show/neighbours:
    parameters: [*name]
    get:
      summary: ARP and IPv6 neighbours, with BFD
      x-role: customer
      parameters: [*prefix, *limit, *after]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Neighbours"}}}}
        default: *error
  /v1/customers/{name}/show/bmp:
    parameters: [*name]
    get:
      summary: The connection to the BMP collector
      x-role: customer
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Bmp"}}}}
        default: *error
  /v1/customers/{name}/show/explain:
    parameters: [*name]
    get:
      summary: Why each path of a prefix won, lost or was filtered, and which peers are due it
      x-role: customer
      parameters:
        - {name: prefix, in: query, required: true, schema: *text}
        - *long_limit
        - *after
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}}
        default: *error
  /v1/customers/{name}/show/trace:
    parameters: [*name]
    get:
      summary: What would happen to a packet
      x-role: customer
      parameters:
        - {name: source, in: query, required: true, schema: *text}
        - {name: destination, in: query, required: true, schema: *text}
        - {name: circuit, in: query, schema: *text}
        - {name: protocol, in: query, schema: *text}
        - {name: port, in: query, schema: *count}
        - {name: source_port, in: query, schema: *count}
        - {name: ttl, in: query, schema: *count}
        - {name: size, in: query, schema: *count}
        - {name: dscp, in: query, schema: {type: string}}
        - {name: may_fragment, in: query, schema: *flag}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Trace"}}}}
        default: *error
  /v1/customers/{name}/ping:
    parameters: [*name]
    post:
      summary: Sends one echo request from the sandbox, and waits for the answer
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [to]
              properties: {to: *text, source: *text, size: *count, ttl: *count, timeout_ms: *count}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Echo"}}}}
        default: *error
  /v1/customers/{name}/capture:
    parameters: [*name]
    post:
      summary: Starts or prolongs a capture, and reads a page of it from one gate
      description: >
        With `{}` it names the gates to read from, and with `{gate, from}` it gives frames in base64. Leave out `from` to start
        now, and then give the last `next`; read a gate that appears later from 0. A capture lasts while somebody asks at least
        every 5 s.
      x-role: operator
      requestBody:
        content: {application/json: {schema: {type: object, properties: {gate: *text, from: *count}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Capture"}}}}
        default: *error

  /v1/nodes:
    get:
      summary: Controllers, hosts and I/O nodes
      x-role: reader
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Nodes"}}}}
        default: *error
  /v1/nodes/{name}:
    parameters: [*name]
    get:
      summary: One node
      x-role: reader
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Node"}}}}
        default: *error
    delete:
      summary: Forgets a node that is gone or fenced, and in no term
      x-role: admin
      parameters: [*ticket]
      responses: *deleted
  /v1/drain:
    post:
      summary: Marks hosts or I/O nodes to be emptied
      description: >
        It answers at once, and the mark outlives restarts. `unprotected` lets customers give up shadows or standbys that no other
        node can take. `toward` names nodes to fill first. While a patch holds the site, `next` has the large tables of those
        nodes copied ahead, once this drain is done. A dry run only says what would block it. That, and a new drain that is not
        `for_patch`, also list in `short` what the rest would lack at the peak with one more node or rack `lost`, and in `unrated`
        the nodes without `capacity_pps`. A shortage of `cpu` is in percent of a core.
      x-role: operator
      parameters: [*ticket, *dry_run]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [nodes]
              properties: {nodes: &names {type: array, items: *text}, unprotected: *flag, toward: *names, next: *names, for_patch: *flag}
      responses: &drains
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Drains"}}}}
        default: *error
  /v1/undrain:
    post:
      summary: Returns nodes to service
      description: >
        It calls off their moves. With `for_patch`, it removes only the marks that a drain with that key has set. Without it, 409
        for a node that a patch is restarting.
      x-role: operator
      parameters: [*ticket]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [nodes], properties: {nodes: *names, for_patch: *flag}}}}
      responses: *drains
  /v1/drains:
    get:
      summary: The progress of every marked node
      description: >
        A drain is `blocked` if nothing can move; moves have kept failing for a minute at every node that fits; a second copy is
        too slow; the node has stopped reporting; a switch still sends a customer's frames to it; or, unless it is `unprotected`
        or `for_patch`, it would leave an owner and its shadow on one machine. It is `done` when the node holds nothing, and its
        former customers are as protected as before.
      x-role: reader
      responses: *drains
  /v1/refill:
    post:
      summary: Gives hosts that have come back their share of customers
      description: >
        Each host has `refilling` until no more will come.
      x-role: operator
      parameters: [*ticket]
      requestBody: &nodes
        required: true
        content: {application/json: {schema: {type: object, required: [nodes], properties: {nodes: *names}}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, required: [refilling], properties: {refilling: *names}}}}
        default: *error
  /v1/fence:
    post:
      summary: Declares the present processes of nodes gone. Switch them off first
      description: >
        409 for a node that is reporting. Fencing a node that still serves can give a customer two owners.
      x-role: operator
      parameters: [*ticket]
      requestBody: *nodes
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, required: [fenced], properties: {fenced: *names}}}}
        default: *error

  /v1/patch/{name}:
    parameters: [*name]
    post:
      summary: Claims the site for the patch of this name, unless another has it
      description: >
        409 while another has it. A claim keeps out other claims, and nothing else. It lapses after 30 s, which a new leader
        begins afresh.
      x-role: operator
      parameters: [*ticket]
      requestBody: {content: {application/json: {schema: {type: object, properties: {note: *text}}}}}
      responses: &claim
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [lapses_in_s], properties: {lapses_in_s: *count}}}}}
        default: *error
    delete:
      summary: Gives the claim back
      description: >
        `deleted` is false if it was not yours, or if a command may yet restart a controller.
      x-role: operator
      parameters: [*ticket, {name: force, in: query, schema: *flag, description: Even if a command may yet restart a controller}]
      responses: *deleted
  /v1/patch/{name}/commands:
    parameters: [*name]
    post:
      summary: Keeps the claim from lapsing until these nodes have restarted
      description: >
        Send it before you start what restarts them.
      x-role: operator
      parameters: [*ticket]
      requestBody: *nodes
      responses: *claim
  /v1/patch/{name}/renew:
    parameters: [*name]
    post:
      summary: Keeps the claim from lapsing
      description: >
        409 once it has lapsed. Renew it before each step. The site keeps the last `report` of each `run`, without the keys
        that it does not know.
      x-role: operator
      requestBody:
        content: {application/json: {schema: {type: object, properties: {report: {$ref: "#/components/schemas/PatchReport"}}}}}
      responses: *claim
  /v1/patches:
    get:
      summary: The reports of the last ten runs of `perch patch`, the latest first
      description: >
        A run that has not said how it ended is `killed` once it has been silent for 10 s, or another has begun.
      x-role: reader
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, required: [patches], properties: {patches: {type: array, items: {$ref: "#/components/schemas/PatchReport"}}}}}}
        default: *error

  /v1/whoami:
    get:
      summary: Whose token this is
      x-role: customer
      responses: &principal
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Principal"}}}}
        default: *error
  /v1/tokens:
    get:
      summary: The holders of tokens
      x-role: admin
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Tokens"}}}}
        default: *error
    post:
      summary: Admits a token, which the client has drawn, by its hash
      x-role: admin
      parameters: [*ticket]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, role, sha256]
              properties:
                name: *text
                role: &role {enum: [admin, provisioner, operator, reader, customer]}
                customer: *text
                expires_in_s: {type: integer, minimum: 1}
                sha256: {type: string, pattern: "^[0-9a-f]{64}$"}
      responses: *principal
  /v1/tokens/{name}:
    parameters: [*name]
    delete:
      summary: Revokes a token
      description: >
        409 for the last admin that does not expire. `in_node_file` says that `admin_token_sha256` names it.
      x-role: admin
      parameters: [*ticket]
      responses: *deleted
  /v1/tokens/{name}/reinstate:
    parameters: [*name]
    post:
      summary: Ends the suspension of a token
      x-role: admin
      parameters: [*ticket]
      responses: *principal
  /v1/audit:
    get:
      summary: Changes and refusals, oldest first
      x-role: admin
      parameters: [{name: after, in: query, schema: *count}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Audit"}}}}
        default: *error

components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  responses:
    Error:
      description: Only after `outcome_unknown` (504), or no answer, may the request have changed anything
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}

  schemas:
    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code: {enum: [invalid, unauthenticated, forbidden, not_found, conflict, uncompared, overtaken, ticket_required, rate_limited, refused, outcome_unknown]}
            message: *text
            path: *text
            line: *count
            customers: {type: array, description: "With `uncompared`, what is to be compared", items: {type: object, properties: {name: *text, tenant: *text, public_prefixes: {type: array, items: *text}}}}
            reservation: {type: string, description: "With `uncompared`, what to send as `compared`"}
            joined_borders: {type: array, description: "With `uncompared`, the other sites' borders that this site peers with", items: *text}
    Deleted: {type: object, required: [deleted], properties: {deleted: *flag, in_node_file: *flag}}

    Revision:
      type: object
      required: [revision, site, created, changed, deleted, unchanged]
      properties:
        revision: *count
        action: {enum: [apply, delete, rollback, restore, rename-tenant, spread, disable, enable]}
        author: *text
        time: *text
        comment: *text
        can_undo: *flag
        site: {enum: [created, changed, deleted, unchanged]}
        created: &customers {oneOf: [*names, *count], description: "Names, but in a list of revisions only how many"}
        changed: *customers
        deleted: *customers
        renamed: {type: array, items: {type: object, required: [from, to], properties: {from: *text, to: *text}}, description: The tenants that it has given another name}
        lost_tokens: {type: array, items: *text, description: The customers whose tokens it has revoked}
        unchanged: *count
        confirmation: {enum: [awaited, confirmed, rolled_back]}
        confirm_within_s: {type: number}
        diff: {type: array, items: {$ref: "#/components/schemas/Change"}}
    Change:
      type: object
      properties:
        kind: {enum: [site, customer]}
        name: *text
        differences: {type: array, items: {type: object, properties: {path: *text, before: {}, after: {}}}}
    History:
      type: object
      required: [revision, revisions]
      properties:
        revision: *count
        revisions: {type: array, items: {$ref: "#/components/schemas/Revision"}}
        deleted_in: {type: integer, description: "With `customer`, the last revision that deleted one of that name, even if it is no longer listed"}
    Site:
      type: object
      required: [revision, customers_behind, config]
      properties: {revision: *count, customers_behind: *count, config: {$ref: "#/components/schemas/SiteConfig"}}

    Status:
      type: object
      required: [verdict, leader, problems]
      properties:
        site: {type: [string, "null"]}
        verdict: {enum: [healthy, degraded, down, no_leader]}
        lacks: {type: string, description: "The protection that a site with one I/O node cannot give"}
        untested: &untested
          type: array
          items:
            type: object
            required: [kind, message, customers, count]
            properties: {kind: {enum: [move, flood_list]}, message: *text, customers: {type: array, items: *text}, count: *count}
        leader: *node
        generation: *count
        format: *count
        revision: *count
        controllers: &ready {type: object, required: [ready, desired], properties: {ready: *count, desired: *count}}
        hosts: *ready
        io_nodes: *ready
        switches: *ready
        borders: *ready
        border_pairs: {type: object, required: [configured, needed], properties: {configured: *count, needed: *count}}
        customers:
          type: object
          required: [ready, desired, protected, in_effect]
          properties: {ready: *count, desired: *count, protected: *count, in_effect: *count, unknown: *count}
        routes: *count
        moving: *count
        numbering: &numbering {type: object, required: [number, asn, sandbox_addresses], properties: {number: *count, asn: *count, sandbox_addresses: *text, borders: *names, internet_targets: *names}}
        patch: {type: object, required: [by, note], properties: {by: *text, note: *text, is_silent: {type: boolean, description: "It has not been heard for 10 s, and still has its claim"}}}
        problems: {type: array, items: {$ref: "#/components/schemas/Problem"}}
    Identities:
      type: object
      required: [customers]
      properties:
        numbering: *numbering
        customers:
          type: array
          items: {type: object, required: [name, address, mac, rd, targets], properties: {name: *text, address: *text, mac: *text, rd: *text, targets: *names, tenant: *text, public_prefixes: *names, extranet_targets: *names, shared_with: &shared_with {type: object, additionalProperties: *names}}}
        has_tenants: {type: boolean, description: "Absent from a site of format 4, whose routes name no tenant"}
        tenant_names: {type: object, additionalProperties: *text, description: "What renamed tenants are called, by their first names. The other keys have first names"}
        tenant_lists: {type: array, items: *names, description: "Each distinct `with` and `tenants`"}
        held_numbering: *numbering
        reserved: {type: array, description: Public prefixes that clients are comparing with the other sites', items: {type: object, properties: {name: *text, tenant: *text, public_prefixes: *names}}}
        held:
          type: array
          items: {type: object, required: [name, targets], properties: {name: *text, address: *text, mac: *text, rd: *text, targets: *names, tenant: *text, public_prefixes: *names, extranet_targets: *names, shared_with: *shared_with}}
    Problem:
      type: object
      required: [kind, message, nodes, customers, count]
      properties: {kind: *text, message: *text, nodes: *names, customers: *names, count: *count, command: *text, border: *text}
    Events:
      type: object
      required: [generation, last, events]
      properties:
        generation: *count
        last: *count
        earlier: *count
        later: *count
        has_gap: {type: boolean}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
    Event:
      type: object
      required: [sequence, age_s, kind, message]
      properties:
        sequence: *count
        age_s: &number {type: number}
        kind: *text
        message: *text
        customer: *text
        what: &seat {enum: [owner, shadow, gate]}
        from: *text
        to: *text
        cause: *text
        duration_s: *number
        pause_s: *number
        unix_ms: &unix_ms {type: integer, format: int64}
        peer: *text
        peers: *count
        by: &initiator {enum: [peer, operator, path, perch]}
    Incidents:
      type: object
      required: [incidents]
      properties:
        incidents: {type: array, items: {$ref: "#/components/schemas/Incident"}}
        longest_pauses:
          description: >-
            For how long gates have held a customer's frames in handovers, finished or called off: each pause that no later one
            has exceeded, the oldest first. A customer that is deleted is named `#ID`.
          type: array
          items: {type: object, required: [customer, age_s, pause_s], properties: {customer: *text, age_s: *number, pause_s: *number}}
    Incident:
      type: object
      required: [age_s, unix_ms, duration_s, causes, customers]
      properties:
        age_s: *number
        unix_ms: *unix_ms
        duration_s: *number
        causes: *names
        customers:
          type: array
          items:
            type: object
            required: [customer, effect, sessions_lost]
            properties: {customer: *text, effect: {enum: [is_down, lost_sessions, was_down, failed_over, lost_protection]},
                         sessions_lost: *count, outage_s: *number}
    PatchReport:
      type: object
      properties:
        outcome: {enum: [running, finished, racks_finished, window_ended, told_to_stop, failed, killed, not_begun]}
        reason: *text
        run: {type: integer, description: "From 1. The lists and figures are of this run and the earlier ones"}
        by: *text
        began_unix_ms: *unix_ms
        unix_ms: {type: integer, format: int64, description: When it last changed}
        overran_s: *number
        patched: *names
        left: *names
        out_of_service: *names
        roles_left_out: *names
        unchecked: *names
        waves: *count
        longest_wave_s: *number
        customers: *count
        moves: *count
        worst_interruption_s: *number
        worst_interrupted: *text
        longest_pause_s: *number
        longest_paused: *text
        resets_by_routers: &resets {type: object, additionalProperties: *count, description: "By customer; beyond 50, under `(others)`"}
        resets_by_operators: *resets
        other_resets: *resets
    Awaited:
      type: object
      required: [customers, has_discarded]
      properties:
        customers: *names
        has_discarded: {type: boolean, description: "If not, no customer awaits any"}
    Claims:
      type: object
      required: [claims]
      properties:
        claims:
          type: array
          items: {type: object, required: [prefix, next_hop, holder], properties: {prefix: *text, next_hop: *text, holder: *text}}
        next: *text
    SessionHistory:
      type: object
      required: [history]
      properties:
        history: {type: array, items: {$ref: "#/components/schemas/SessionChange"}}
        next: *text
    SessionChange:
      type: object
      required: [sequence, age_s, peer, kind]
      properties:
        sequence: *count
        age_s: *number
        peer: *text
        kind: {enum: [bgp_up, bgp_down, bgp_failed, bfd_up, bfd_down, cleared, state_lost]}
        by: *initiator
        reason: *text
    Clear:
      type: object
      required: [peer]
      properties:
        peer: {type: string, description: "An address, or all"}
        kind: {enum: [hard, soft_in, soft_out, prefix_limit], default: hard}
        circuit: *text
        message: *text
    Cleared:
      type: object
      required: [cleared, skipped]
      properties:
        cleared: *count
        skipped: {type: array, items: {type: object, required: [peer, reason], properties: {peer: *text, reason: *text}}}
    Moves:
      type: object
      required: [moves, moves_failed, bytes_copied, repairs, gate_failovers, copies_diverged, queued, in_progress]
      properties:
        moves: *count
        moves_failed: *count
        bytes_copied: *count
        repairs: *count
        gate_failovers: *count
        copies_diverged: *count
        queued: *count
        in_progress: {type: array, items: {$ref: "#/components/schemas/Move"}}
    Move:
      type: object
      required: [customer, what, from, to, phase, bytes_copied]
      properties:
        customer: *text
        what: *seat
        from: *node
        to: *text
        phase: {enum: [queued, copying, handover]}
        bytes_copied: *count

    Borders:
      type: object
      required: [borders]
      properties:
        borders: &borders {type: array, items: {$ref: "#/components/schemas/Customer"}}
        pairs:
          type: array
          items:
            type: object
            required: [pair, customers, weight, leaving]
            properties:
              pair: *count
              customers: *count
              weight: {type: integer, description: "Its customers' routes, and a little for each session"}
              leaving: {type: array, items: *text, description: "Customers that have been given another pair, and still use this one too"}
    Customers:
      type: object
      required: [customers]
      properties:
        customers: {type: array, items: {$ref: "#/components/schemas/Customer"}}
        borders: *borders
        total: *count
        next: *text
    Customer:
      type: object
      required: [name, id, revision, revision_in_effect, state, protected, protected_as_site_allows, shadow_in_step, epoch, gate, owner, shadow, standby, holders, routes,
                 memory_bytes, packets_per_s, sessions, established]
      properties:
        name: *text
        address: {type: string, description: Of a border}
        pair: {type: integer, description: Of a border}
        clients: {type: integer, description: "Of a border, lost ones included"}
        id: *count
        revision: *count
        revision_in_effect: *count
        is_disabled: {type: boolean, description: All its circuits are disabled}
        state: {enum: [unplaced, starting, serving, recovering, down, waiting, unknown]}
        protected: *flag
        protected_as_site_allows: *flag
        shadow_in_step: *flag
        epoch: *count
        gate: *node
        owner: *node
        shadow: *node
        standby: *node
        holders: *names
        routes: *count
        memory_bytes: *count
        packets_per_s: *count
        forwarding: {enum: [gate, host], description: "Where its packets are forwarded now"}
        sessions: *count
        established: *count
        resets: *count
        pause_s: {type: number}
        move: {$ref: "#/components/schemas/Move"}
        problem: *text
        config: {$ref: "#/components/schemas/CustomerConfig"}

    Placements:
      type: object
      required: [cursor, whole, customers]
      properties:
        cursor: *text
        whole: {type: boolean, description: "It lists every customer, not only those that have changed"}
        customers: &placed
          type: array
          items:
            type: object
            required: [name, state, protected, protected_as_site_allows, shadow_in_step, epoch, gate, owner, shadow, standby, holders]
            properties: {name: *text, state: *text, protected: *flag, protected_as_site_allows: *flag, shadow_in_step: *flag, epoch: *count, gate: *node, owner: *node,
                         shadow: *node, standby: *node, holders: *names}
        borders: *placed

    Nodes:
      type: object
      required: [nodes]
      properties: {nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}}
    Node:
      type: object
      required: [name, role, address, state]
      properties:
        name: *text
        role: {enum: [host, io, controller]}
        address: *text
        state: {enum: [up, silent, gone, fenced]}
        leader: *flag
        voting: *flag
        rack: *text
        incarnation: {type: [string, "null"]}
        refilling: *flag
        loading_rpki: *flag
        stopping: *flag
        build: *text
        fast_path: {enum: [xdp, tc, udp]}
        fast_path_reason: *text
        evpn:
          type: object
          required: [sessions, established, routes, peers]
          properties:
            sessions: *count
            established: *count
            routes: *count
            peers: {type: array, items: {type: object, required: [address, state], properties: {address: *text, state: *text, last_error: *text}}}
        oldest_format: *count
        newest_format: *count
        owners: *count
        shadows: *count
        standbys: *count
        gates: *count
        borders: {type: array, items: *text, description: "Those with a part on the node. The four counts above leave them out."}
        holds: *count
        routes: *count
        packets_per_s: *count
        memory_bytes: *count
        memory_planned_bytes: *count
        table_bytes: *count
        table_capacity_bytes: *count
        group: *count
        capacity_pps: *count
        cpu_percent: {type: integer, description: "Of one core, as the median of the last minute"}
        counters: &counts {type: object, additionalProperties: *count}
        drain: {$ref: "#/components/schemas/Drain"}
    Drains:
      type: object
      required: [drains]
      properties:
        drains: {type: array, items: {$ref: "#/components/schemas/Drain"}}
        unrated: *names
        short:
          type: array
          items:
            type: object
            required: [resource, lost, nodes, needed, capacity, message]
            properties: {resource: {enum: [packets, cpu, memory, tables, nodes]}, lost: *text, nodes: *names, needed: *count,
                         capacity: *count, message: *text}
    Drain:
      type: object
      required: [node, state, total, remaining, holds, blocked]
      properties:
        node: *text
        state: {enum: [draining, blocked, done]}
        total: *count
        remaining: *count
        holds: *count
        moved_aside: *count
        more_blocked: {type: integer, description: Customers beyond those that `blocked` lists}
        for_patch: *flag
        untested: *untested
        blocked:
          type: array
          items: {type: object, required: [customer, reason], properties: {customer: *text, reason: *text}}
        lost_sessions:
          type: array
          items: {type: object, required: [customer, before, now], properties: {customer: *text, before: *count, now: *count}}

    Peers:
      type: object
      required: [peers]
      properties: {peers: {type: array, items: {$ref: "#/components/schemas/Peer"}}, next: *text}
    Peer:
      type: object
      description: A peer whose circuit is disabled has few of these
      required: [peer, role, asn, state, resets]
      properties:
        peer: *text
        role: {enum: [customer, reflector, client, site]}
        vni: *count
        asn: *count
        local_address: *text
        local_asn: *count
        state: {enum: [Idle, Connect, Active, OpenSent, OpenConfirm, Established]}
        since_s: *number
        resets: *count
        received: *count
        accepted: *count
        stale: *count
        advertised: *count
        last_error: *text
        last_error_age_s: *number
        last_reset: {$ref: "#/components/schemas/SessionChange"}
        why_down: *text
        held_down: *flag
        disabled_circuit: *text
        unexplained_reset_s: *number
        incomplete_targets: {type: array, items: *text}
        discontinuity_id: *count
        bfd:
          type: object
          description: "Only if BFD is configured. It watches the peer only while it is up"
          properties: {state: {enum: [admin_down, down, init, up]}, interval_ms: *count, detection_ms: *count}
        counters: *counts
        options: {type: object, description: "Those in effect, by their config keys"}
        session: {$ref: "#/components/schemas/Session"}
        max_prefix: {type: object, properties: {limit: *count, state: {enum: [ok, warning, exceeded]}}}
        stale_timer_s: *number
        retry_in_s: *number
    Session:
      type: object
      properties:
        router_id: *text
        hold_s: *count
        families: *names
        four_byte_as: *flag
        route_refresh: *flag
        restart_sent: &restart
          type: [object, "null"]
          properties: {restart_s: *count, notification: *flag, families: *names, long_lived_s: *count}
        restart_received: *restart
        end_of_rib_sent: *flag
        end_of_rib_received: *flag
        local_port: *count
        remote_port: *count
        round_trip_ms: *number
        retransmissions: *count
        unread_bytes: *count
        unacknowledged_bytes: *count

    Routes:
      type: object
      required: [routes]
      properties:
        routes:
          type: array
          items:
            type: object
            required: [prefix, paths]
            properties: {prefix: *text, paths: {type: array, items: {$ref: "#/components/schemas/Path"}}}
        next: *text
    Path:
      type: object
      description: What a customer advertises has only its attributes and a reason
      required: [reason, as_path, origin, communities]
      properties:
        status: {enum: [best, multipath, candidate, filtered]}
        reason: *text
        protocol: {enum: [connected, static, aggregate, ebgp, ibgp]}
        peer: *text
        rd: *text
        stale: *flag
        next_hop: &hop {$ref: "#/components/schemas/Hop"}
        as_path: *text
        origin: {enum: [igp, egp, incomplete]}
        local_pref: *count
        med: *count
        communities: *names
        terms: *names
        received: {type: object, description: Only in an explanation. The attributes before import}
    Explanation:
      type: object
      required: [prefix, paths, peers]
      properties:
        next: *text
        prefix: *text
        paths: {type: array, items: {$ref: "#/components/schemas/Path"}}
        peers:
          type: array
          items:
            type: object
            required: [peer, role, advertised, reason, terms, in_step]
            properties: {peer: *text, role: {enum: [customer, reflector]}, advertised: *flag, reason: *text, terms: *names,
                         in_step: *flag, as_path: *text, origin: *text, local_pref: *count, med: *count, communities: *names}
    Trace:
      type: object
      required: [steps, verdict, sent]
      properties:
        steps: {type: array, items: {type: object, properties: {step: *text, passed: *flag, detail: *text}}}
        verdict: {enum: [forwarded, dropped, held, answered, delivered]}
        reason: *text
        next_hop: *hop
        sent:
          type: array
          items:
            type: object
            properties: {circuit: *text, source: *text, destination: *text, ttl: *count, size: *count, icmp: *text,
                         mac: *text, switch: *text, dscp: *count, tunnel_dscp: *count, label_class: *count, vni: *count, vlan: *count,
                         inner_vlan: *count, vlan_protocol: *text}
    Echo:
      type: object
      required: [outcome]
      properties: {outcome: {enum: [reply, error, timeout, unresolved, moved]}, icmp: *text, from: *text, ttl: *count,
                   time_ms: *number, mtu: *count}
    Capture:
      type: object
      required: [gates]
      properties:
        gates: *names
        frames:
          type: array
          items: {type: object, properties: {at_us: *count, direction: {enum: [in, out]}, vni: *count, vlan: *count,
                                             inner_vlan: *count, vlan_protocol: *text, data: *text}}
        next: *count
        more: *flag
        missed: *count
        gap: *flag
        now_us: *count
        lost: *flag
    Bmp:
      type: object
      required: [state]
      properties: {state: {enum: ["off", connecting, catching_up, in_step]}, collector: *text, peers: *count,
                   queued_bytes: *count, connections: *count, overruns: *count}
    Hop:
      type: object
      required: [kind]
      properties: {kind: {enum: [discard, connected, neighbour, backbone]}, address: *text, circuit: *text, label: *count}
    Fib:
      type: object
      required: [fib]
      properties:
        fib:
          type: array
          items:
            type: object
            required: [prefix, next_hops]
            properties: {prefix: *text, next_hops: {type: array, items: *hop}}
        next: *text
    Circuits:
      type: object
      required: [circuits, forwarded_packets, drops, discontinuity_time_ms]
      properties:
        circuits: {type: array, items: {$ref: "#/components/schemas/Circuit"}}
        forwarded_packets: *count
        discontinuity_time_ms: *count
        gap_time_ms: {type: integer, description: "When the counters last went on without some packets, or may have"}
        drops: *counts
        next: *text
    Circuit:
      type: object
      description: A disabled one has no counters
      required: [name, vni, addresses, mtu]
      properties:
        disabled: *flag
        why_disabled: {type: string, description: "From the history, while that has it. Not for a customer's token."}
        name: *text
        vni: *count
        vlan: *count
        inner_vlan: *count
        vlan_protocol: {enum: [dot1ad]}
        addresses: *names
        mtu: *count
        acl_in: *text
        acl_out: *text
        urpf: {enum: ["off", loose, strict]}
        rate_kbps: *count
        rate_out_kbps: *count
        priority: {type: object, properties: {dscp: {type: array, items: *count}, rate_kbps: *count}}
        received_packets: *count
        received_bytes: *count
        sent_packets: *count
        sent_bytes: *count
        discontinuity_time_ms: *count
        drops: *counts
    Neighbours:
      type: object
      required: [neighbours]
      properties:
        neighbours: {type: array, items: {$ref: "#/components/schemas/Neighbour"}}
        next: *text
    Neighbour:
      type: object
      required: [address, circuit, state, configured]
      properties:
        address: *text
        circuit: *text
        state: {enum: [incomplete, reachable, silent]}
        configured: *flag
        mac: *text
        switch: *text
        bfd:
          type: object
          properties: {state: {enum: [admin_down, down, init, up]}, interval_ms: *count, detection_ms: *count}

    Principal: {type: object, required: [name, role], properties: {name: *text, role: *role, customer: *text, expires_unix_s: *count, state: {enum: [valid, suspended, expired]}}}
    Tokens:
      type: object
      required: [tokens]
      properties: {tokens: {type: array, items: {$ref: "#/components/schemas/Principal"}}}
    Audit:
      type: object
      required: [entries, more]
      properties:
        entries:
          type: array
          items:
            type: object
            required: [sequence, time, who, role, from, request, status]
            properties: {sequence: *count, time: *text, who: *text, role: *text, from: *text, request: *text, status: *count}
        more: *flag
    # The rest is generated by tests/config/openapi_test.cc.
    AclConfig:
      type: object
      properties:
        name: {"type":"string"}
        description: {"type":"string"}
        rules: {"type":"array","items":{"$ref":"#/components/schemas/AclRuleConfig"}}
      required: [name]
    AclRuleConfig:
      type: object
      properties:
        action: {"type":"string","enum":["permit","deny"]}
        source: {"type":"string","description":"an address and a length such as 192.0.2.0/24"}
        destination: {"type":"string","description":"an address and a length such as 192.0.2.0/24"}
        protocol: {"type":"string","description":"tcp, udp, icmp, icmpv6 or a number up to 255"}
        source_port: {"type":"string","description":"a port, or a range such as 1024-65535"}
        destination_port: {"type":"string","description":"a port, or a range such as 1024-65535"}
    BackboneFilterConfig:
      type: object
      properties:
        max_as_path_length: {"type":"integer","format":"int32","minimum":0}
        max_attribute_bytes: {"type":"integer","format":"int32","minimum":0}
        pass_attributes: {"type":"array","items":{"type":"integer","format":"int32","minimum":0}}
        pass_extended_communities: {"type":"array","items":{"type":"string","description":"a type and subtype such as 0x030b"}}
        pass_reserved_communities: {"type":"boolean"}
    BackupConfig:
      type: object
      properties:
        last_id: {"type":"integer","format":"int64","minimum":0}
        own_targets: {"type":"array","items":{"type":"string","description":"ASN:NUMBER or ADDRESS:NUMBER, such as 64500:7"}}
        ids: {"type":"array","items":{"type":"integer","format":"int64","minimum":0}}
        io_nodes: {"type":"array","items":{"$ref":"#/components/schemas/IoNodeConfig"}}
        revoked_tokens: {"type":"array","items":{"type":"string"}}
        holds: {"type":"array","items":{"$ref":"#/components/schemas/HoldConfig"}}
        has_tenants: {"type":"boolean"}
        records: {"type":"string"}
        records_sha256: {"type":"string"}
        border_ids: {"type":"array","items":{"type":"integer","format":"int64","minimum":0}}
    BfdConfig:
      type: object
      properties:
        interval_ms: {"type":"integer","format":"int64","minimum":0}
        multiplier: {"type":"integer","format":"int32","minimum":0}
    BorderPeerConfig:
      type: object
      properties:
        address: {"type":"string","description":"an IPv4 address"}
        role: {"type":"string","enum":["reflector","site","internet","asbr"]}
        asn: {"type":"integer","format":"int64","minimum":0}
        targets: {"type":"array","items":{"type":"string","description":"a range such as 64500:7, 64500:100-199 or 64500:*"}}
        border: {"type":"string","enum":["a","b"]}
        vpns: {"type":"string","enum":["external","all"]}
        md5_password: {"type":"string"}
        bfd: {"oneOf":[{"$ref":"#/components/schemas/BfdConfig"},{"type":"boolean"}]}
        max_prefix: {"$ref":"#/components/schemas/MaxPrefixConfig"}
        graceful_shutdown: {"type":"boolean"}
        shutdown: {"type":"boolean"}
      required: [address]
    BordersConfig:
      type: object
      properties:
        pairs: {"type":"integer","format":"int32","minimum":0}
        addresses: {"type":"array","items":{"type":"string","description":"an IPv4 address"}}
        peers: {"type":"array","items":{"$ref":"#/components/schemas/BorderPeerConfig"}}
        internet_targets: {"$ref":"#/components/schemas/InternetTargetsConfig"}
        memory_mb: {"type":"integer","format":"int64","minimum":0}
        client_password: {"type":"string"}
    CircuitConfig:
      type: object
      properties:
        name: {"type":"string"}
        description: {"type":"string"}
        vni: {"type":"integer","format":"int64","minimum":0}
        vlan: {"type":"integer","format":"int64","minimum":0}
        inner_vlan: {"type":"integer","format":"int64","minimum":0}
        vlan_protocol: {"type":"string","description":"dot1q (EtherType 0x8100) or dot1ad (0x88a8)"}
        switches: {"type":"array","items":{"type":"string","description":"an IPv4 address, with or without :PORT"}}
        framing: {"type":"string","enum":["plain","bundled"]}
        addresses: {"type":"array","items":{"type":"string","description":"an address and a length such as 192.0.2.0/24"}}
        mtu: {"type":"integer","format":"int32","minimum":0}
        acl_in: {"type":"string"}
        acl_out: {"type":"string"}
        urpf: {"type":"string","enum":["off","loose","strict"]}
        rate_kbps: {"type":"integer","format":"int64","minimum":0}
        rate_out_kbps: {"type":"integer","format":"int64","minimum":0}
        priority: {"$ref":"#/components/schemas/PriorityConfig"}
        shutdown: {"type":"boolean"}
        dhcp_relay: {"type":"array","items":{"type":"string","description":"an IP address"}}
        router_advertisements: {"$ref":"#/components/schemas/RouterAdvertisementsConfig"}
      required: [name, vni, switches, addresses]
    CollectorConfig:
      type: object
      properties:
        address: {"type":"string","description":"an IPv4 address"}
        port: {"type":"integer","format":"int32","minimum":0}
      required: [address]
    CoreConfig:
      type: object
      properties:
        vni: {"type":"integer","format":"int64","minimum":0}
        switches: {"type":"array","items":{"type":"string","description":"an IPv4 address, with or without :PORT"}}
        framing: {"type":"string","enum":["plain","bundled"]}
        subnet: {"type":"string","description":"an address and a length such as 192.0.2.0/24"}
        sandbox_addresses: {"type":"string","description":"an address and a length such as 192.0.2.0/24"}
        gateways: {"type":"array","items":{"type":"string","description":"an IPv4 address"}}
        mtu: {"type":"integer","format":"int32","minimum":0}
        remote_subnets: {"type":"array","items":{"type":"string","description":"an address and a length such as 192.0.2.0/24"}}
        other_sandboxes: {"type":"array","items":{"type":"string","description":"an address and a length such as 192.0.2.0/24"}}
      required: [vni, switches, subnet, sandbox_addresses]
    CustomerConfig:
      type: object
      properties:
        name: {"type":"string"}
        description: {"type":"string"}
        tenant: {"type":"string"}
        identity: {"$ref":"#/components/schemas/IdentityConfig"}
        vpn: {"$ref":"#/components/schemas/VpnConfig"}
        internet: {"type":"string","enum":["none","default","full","gateway"]}
        public_prefixes: {"type":"array","items":{"type":"string","description":"an address and a length such as 192.0.2.0/24"}}
        circuits: {"type":"array","items":{"$ref":"#/components/schemas/CircuitConfig"}}
        neighbours: {"type":"array","items":{"$ref":"#/components/schemas/NeighbourConfig"}}
        static_routes: {"type":"array","items":{"$ref":"#/components/schemas/StaticRouteConfig"}}
        aggregates: {"type":"array","items":{"type":"string","description":"an address and a length such as 192.0.2.0/24"}}
        advertise_connected: {"type":"boolean"}
        max_paths: {"type":"integer","format":"int32","minimum":0}
        prefix_lists: {"type":"array","items":{"$ref":"#/components/schemas/PrefixListConfig"}}
        policies: {"type":"array","items":{"$ref":"#/components/schemas/PolicyConfig"}}
        acls: {"type":"array","items":{"$ref":"#/components/schemas/AclConfig"}}
        limits: {"$ref":"#/components/schemas/LimitsConfig"}
        expected_routes: {"type":"integer","format":"int64","minimum":0}
        preferred_host: {"type":"string"}
        border_pair: {"type":"integer","format":"int32","minimum":0}
      required: [name]
    DocumentConfig:
      type: object
      properties:
        based_on: {"type":"integer","format":"int64","minimum":0}
        site: {"$ref":"#/components/schemas/SiteConfig"}
        customers: {"type":"array","items":{"$ref":"#/components/schemas/CustomerConfig"}}
        backup: {"$ref":"#/components/schemas/BackupConfig"}
    EvpnConfig:
      type: object
      properties:
        asn: {"type":"integer","format":"int64","minimum":0}
        peers: {"type":"array","items":{"$ref":"#/components/schemas/EvpnPeerConfig"}}
        route_targets: {"type":"array","items":{"$ref":"#/components/schemas/EvpnTargetConfig"}}
        learning_switches: {"type":"array","items":{"type":"string","description":"an address and a length such as 192.0.2.0/24"}}
        hold_s: {"type":"integer","format":"int32","minimum":0}
      required: [asn, peers]
    EvpnPeerConfig:
      type: object
      properties:
        address: {"type":"string","description":"an IPv4 address"}
        asn: {"type":"integer","format":"int64","minimum":0}
        rack: {"type":"string"}
        md5_password: {"type":"string"}
      required: [address, asn]
    EvpnTargetConfig:
      type: object
      properties:
        first_vni: {"type":"integer","format":"int64","minimum":0}
        last_vni: {"type":"integer","format":"int64","minimum":0}
        target: {"type":"string","description":"ASN:NUMBER or ADDRESS:NUMBER, such as 64500:7"}
        asn: {"type":"integer","format":"int64","minimum":0}
        form: {"type":"string","enum":["vni","rfc8365"]}
    HoldConfig:
      type: object
      properties:
        id: {"type":"integer","format":"int64","minimum":0}
        name: {"type":"string"}
        address: {"type":"string","description":"an IPv4 address"}
        label: {"type":"integer","format":"int64","minimum":0}
        targets: {"type":"array","items":{"$ref":"#/components/schemas/SharedTargetConfig"}}
        tenant: {"type":"string"}
        retired: {"type":"boolean"}
        tenures: {"type":"array","items":{"$ref":"#/components/schemas/TenureConfig"}}
      required: [id, name]
    IdentityConfig:
      type: object
      properties:
        address: {"type":"string","description":"an IPv4 address"}
        mac: {"type":"string","description":"a MAC address such as 02:00:00:00:00:01"}
        rd: {"type":"string","description":"a route distinguisher such as 64500:7"}
        label: {"type":"integer","format":"int64","minimum":0}
    InternetTargetsConfig:
      type: object
      properties:
        table: {"type":"string","description":"ASN:NUMBER or ADDRESS:NUMBER, such as 64500:7"}
        defaults: {"type":"string","description":"ASN:NUMBER or ADDRESS:NUMBER, such as 64500:7"}
        customers: {"type":"string","description":"ASN:NUMBER or ADDRESS:NUMBER, such as 64500:7"}
      required: [table, defaults, customers]
    IoNodeConfig:
      type: object
      properties:
        name: {"type":"string"}
        incarnation: {"type":"integer","format":"int64","minimum":0}
        address: {"type":"string","description":"an IPv4 address"}
        port: {"type":"integer","format":"int32","minimum":0}
      required: [name, incarnation, address, port]
    LimitsConfig:
      type: object
      properties:
        routes: {"type":"integer","format":"int64","minimum":0}
        memory_mb: {"type":"integer","format":"int64","minimum":0}
        cpu_percent: {"type":"integer","format":"int32","minimum":0}
        control_pps: {"type":"integer","format":"int64","minimum":0}
        data_pps: {"type":"integer","format":"int64","minimum":0}
    MatchConfig:
      type: object
      properties:
        family: {"type":"string","enum":["ipv4","ipv6"]}
        prefix_list: {"type":"string"}
        prefixes: {"type":"array","items":{"type":"string","description":"a prefix such as 10.0.0.0/8, or 10.0.0.0/8 ge 16 le 24"}}
        as_path: {"type":"string"}
        communities: {"type":"array","items":{"type":"string"}}
        rpki: {"type":"string","enum":["unverified","not_found","valid","invalid"]}
        tenants: {"type":"array","items":{"type":"string"}}
        protocol: {"type":"string","enum":["connected","static","aggregate","ebgp","ibgp"]}
        local_pref: {"type":"integer","format":"int64","minimum":0}
    MaxPrefixConfig:
      type: object
      properties:
        limit: {"type":"integer","format":"int64","minimum":0}
        warn_percent: {"type":"integer","format":"int32","minimum":0}
        tear_down: {"type":"boolean"}
        retry_s: {"type":"integer","format":"int64","minimum":0}
      required: [limit]
    NeighbourConfig:
      type: object
      properties:
        address: {"type":"string","description":"an IP address"}
        asn: {"type":"integer","format":"int64","minimum":0}
        description: {"type":"string"}
        template: {"type":"string","description":"the name of one of site.shared.neighbour_templates"}
        families: {"type":"array","items":{"type":"string","enum":["ipv4","ipv6"]}}
        hold_s: {"type":"integer","format":"int32","minimum":0}
        import_policy: {"oneOf":[{"type":"string"},{"type":"array","items":{"type":"string"}}]}
        export_policy: {"oneOf":[{"type":"string"},{"type":"array","items":{"type":"string"}}]}
        default_originate: {"type":"boolean"}
        passive: {"type":"boolean"}
        shutdown: {"type":"boolean"}
        shutdown_message: {"type":"string"}
        graceful_restart: {"type":"boolean"}
        graceful_shutdown: {"type":"boolean"}
        blackhole: {"type":"boolean"}
        as_override: {"type":"boolean"}
        site_of_origin: {"type":"string","description":"ASN:NUMBER or ADDRESS:NUMBER, such as 64500:7"}
        allowas_in: {"type":"integer","format":"int32","minimum":0}
        local_as: {"type":"integer","format":"int64","minimum":0}
        remove_private_as: {"type":"boolean"}
        max_prefix: {"$ref":"#/components/schemas/MaxPrefixConfig"}
        md5_password: {"type":"string"}
        ttl_security: {"type":"boolean"}
        send_hold_s: {"type":"integer","format":"int64","minimum":0}
        bfd: {"oneOf":[{"$ref":"#/components/schemas/BfdConfig"},{"type":"boolean"}]}
        circuit: {"type":"string"}
        multihop: {"type":"integer","format":"int32","minimum":0}
        local_address: {"type":"string","description":"an IP address"}
        enforce_first_as: {"type":"boolean"}
        origin_validation: {"type":"string","enum":["off","mark","reject_invalid"]}
      required: [address, asn]
    NeighbourTemplateConfig:
      type: object
      properties:
        name: {"type":"string"}
        description: {"type":"string"}
        families: {"type":"array","items":{"type":"string","enum":["ipv4","ipv6"]}}
        hold_s: {"type":"integer","format":"int32","minimum":0}
        import_policy: {"oneOf":[{"type":"string"},{"type":"array","items":{"type":"string"}}]}
        export_policy: {"oneOf":[{"type":"string"},{"type":"array","items":{"type":"string"}}]}
        default_originate: {"type":"boolean"}
        passive: {"type":"boolean"}
        graceful_restart: {"type":"boolean"}
        graceful_shutdown: {"type":"boolean"}
        blackhole: {"type":"boolean"}
        as_override: {"type":"boolean"}
        site_of_origin: {"type":"string","description":"ASN:NUMBER or ADDRESS:NUMBER, such as 64500:7"}
        allowas_in: {"type":"integer","format":"int32","minimum":0}
        local_as: {"type":"integer","format":"int64","minimum":0}
        remove_private_as: {"type":"boolean"}
        max_prefix: {"$ref":"#/components/schemas/MaxPrefixConfig"}
        ttl_security: {"type":"boolean"}
        send_hold_s: {"type":"integer","format":"int64","minimum":0}
        bfd: {"oneOf":[{"$ref":"#/components/schemas/BfdConfig"},{"type":"boolean"}]}
        multihop: {"type":"integer","format":"int32","minimum":0}
        local_address: {"type":"string","description":"an IP address"}
        enforce_first_as: {"type":"boolean"}
        origin_validation: {"type":"string","enum":["off","mark","reject_invalid"]}
      required: [name]
    PolicyConfig:
      type: object
      properties:
        name: {"type":"string"}
        description: {"type":"string"}
        terms: {"type":"array","items":{"$ref":"#/components/schemas/TermConfig"}}
      required: [name]
    PrefixListConfig:
      type: object
      properties:
        name: {"type":"string"}
        description: {"type":"string"}
        prefixes: {"type":"array","items":{"type":"string","description":"a prefix such as 10.0.0.0/8, or 10.0.0.0/8 ge 16 le 24"}}
      required: [name]
    PriorityConfig:
      type: object
      properties:
        dscp: {"type":"array","items":{"type":"integer","format":"int32","minimum":0}}
        rate_kbps: {"type":"integer","format":"int64","minimum":0}
      required: [rate_kbps]
    RouterAdvertisementsConfig:
      type: object
      properties:
        interval_s: {"type":"integer","format":"int32","minimum":0}
        default_router: {"type":"boolean"}
        managed: {"type":"boolean"}
        other_config: {"type":"boolean"}
        dns_servers: {"type":"array","items":{"type":"string","description":"an IP address"}}
    RpkiCacheConfig:
      type: object
      properties:
        address: {"type":"string","description":"an IPv4 address"}
        port: {"type":"integer","format":"int32","minimum":0}
      required: [address]
    SetConfig:
      type: object
      properties:
        local_pref: {"type":"integer","format":"int64","minimum":0}
        local_pref_change: {"type":"string","description":"a whole number such as +20 or -20"}
        med: {"type":"integer","format":"int64","minimum":0}
        prepend: {"type":"array","items":{"type":"integer","format":"int64","minimum":0}}
        remove_communities: {"type":"array","items":{"type":"string"}}
        add_communities: {"type":"array","items":{"type":"string"}}
    SharedConfig:
      type: object
      properties:
        prefix_lists: {"type":"array","items":{"$ref":"#/components/schemas/PrefixListConfig"}}
        policies: {"type":"array","items":{"$ref":"#/components/schemas/PolicyConfig"}}
        acls: {"type":"array","items":{"$ref":"#/components/schemas/AclConfig"}}
        neighbour_templates: {"type":"array","items":{"$ref":"#/components/schemas/NeighbourTemplateConfig"}}
    SharedTargetConfig:
      type: object
      properties:
        target: {"type":"string","description":"ASN:NUMBER or ADDRESS:NUMBER, such as 64500:7"}
        with: {"type":"array","items":{"type":"string"}}
      required: [target, with]
    SiteConfig:
      type: object
      properties:
        name: {"type":"string"}
        number: {"type":"integer","format":"int32","minimum":0}
        asn: {"type":"integer","format":"int64","minimum":0}
        core: {"$ref":"#/components/schemas/CoreConfig"}
        borders: {"$ref":"#/components/schemas/BordersConfig"}
        reflectors: {"type":"array","items":{"type":"string","description":"an IPv4 address"}}
        hold_s: {"type":"integer","format":"int32","minimum":0}
        recovery_updates_per_s: {"type":"integer","format":"int64","minimum":0}
        bmp: {"$ref":"#/components/schemas/CollectorConfig"}
        forwarding: {"type":"string","enum":["gate","host"]}
        shared: {"$ref":"#/components/schemas/SharedConfig"}
        evpn: {"$ref":"#/components/schemas/EvpnConfig"}
        rpki_caches: {"type":"array","items":{"$ref":"#/components/schemas/RpkiCacheConfig"}}
        own_rds: {"type":"array","items":{"type":"string","description":"a range such as 64500:7, 64500:100-199 or 64500:*"}}
      required: [name, asn, core]
    StaticRouteConfig:
      type: object
      properties:
        prefix: {"type":"string","description":"an address and a length such as 192.0.2.0/24"}
        via: {"type":"array","items":{"type":"string","description":"an IP address"}}
        circuit: {"type":"string"}
        distance: {"type":"integer","format":"int32","minimum":0}
        bfd: {"oneOf":[{"$ref":"#/components/schemas/BfdConfig"},{"type":"boolean"}]}
        communities: {"type":"array","items":{"type":"string"}}
      required: [prefix]
    TenureConfig:
      type: object
      properties:
        tenant: {"type":"string"}
        targets: {"type":"array","items":{"$ref":"#/components/schemas/SharedTargetConfig"}}
        public_prefixes: {"type":"array","items":{"type":"string","description":"an address and a length such as 192.0.2.0/24"}}
        internet_targets: {"type":"array","items":{"type":"string","description":"ASN:NUMBER or ADDRESS:NUMBER, such as 64500:7"}}
      required: [tenant]
    TermConfig:
      type: object
      properties:
        name: {"type":"string"}
        match: {"$ref":"#/components/schemas/MatchConfig"}
        set: {"$ref":"#/components/schemas/SetConfig"}
        action: {"type":"string","enum":["accept","reject","next"]}
    VpnConfig:
      type: object
      properties:
        import_targets: {"type":"array","items":{"type":"string","description":"ASN:NUMBER or ADDRESS:NUMBER, such as 64500:7"}}
        export_targets: {"type":"array","items":{"type":"string","description":"ASN:NUMBER or ADDRESS:NUMBER, such as 64500:7"}}
        import_policy: {"oneOf":[{"type":"string"},{"type":"array","items":{"type":"string"}}]}
        export_policy: {"oneOf":[{"type":"string"},{"type":"array","items":{"type":"string"}}]}
        hold_s: {"type":"integer","format":"int32","minimum":0}
        shared_targets: {"type":"array","items":{"$ref":"#/components/schemas/SharedTargetConfig"}}
        backbone_filter: {"$ref":"#/components/schemas/BackboneFilterConfig"}
        extranet_targets: {"type":"array","items":{"type":"string","description":"ASN:NUMBER or ADDRESS:NUMBER, such as 64500:7"}}
        tunnel_sources: {"type":"array","items":{"type":"string","description":"an address and a length such as 192.0.2.0/24"}}
        external: {"type":"boolean"}
