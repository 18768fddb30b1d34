# The bugs

<!-- Generated by scripts/index from the journal's entries. Edit those. -->

One entry for each bug, grouped by what an operator would see. Ids in one row were found separately. A test that is
expected to fail names its bug by one of them. A *limit* cannot be fixed, or is not worth its price:
[the guarantees](../../docs/guarantees.md#limits) state each. An *obsolete* bug was never mended: its cause is in a
release from which no present build upgrades.

## One customer's routes or packets reach another, or two nodes serve one customer

| ids | bug | state |
| --- | --- | --- |
| A13 | [A restore can give a customer back a label or a route target that the lost writes had passed on, if the I/O nodes have restarted too](restored-label-that-was-passed-on.md) | fixed |
| A43 | [`perch check` said that nothing collided when strangers in two sites had one route target](check-passes-strangers.md) | fixed |
| A44 | [A route target that one site held was given to a stranger in another](held-target-in-another-site.md) | fixed |
| A53 | [A pool that a trial would bring back was given to another site](pool-on-trial-goes-to-another-site.md) | fixed |
| A55 | [After a sole-survivor step or a restore, a customer could go back at once to a route target that a stranger has had since](survivor-returns-a-passed-on-target.md) | fixed |
| A56 | [A customer that was held back from a stranger's route target got it by a change and its rollback](held-back-customer-takes-a-target-back.md) | fixed |
| A64 | [A firewall that rejects ended the hold on a running customer's route target](firewall-ends-a-hold.md) | fixed |
| A65 | [After a restore, a customer went back at once to the route target of a stranger that had named it](one-sided-consent-after-a-restore.md) | fixed |
| AB1 | [A customer's router behind another vendor's PE could pass for any tenant](router-behind-another-pe-forges-a-mark.md) | fixed |
| AB2 | [A station on the core circuit, behind an ASBR's switch, can pass for that ASBR](station-behind-an-asbrs-switch.md) | limit |
| AB3 | [A station on the core circuit can pass for an ASBR that is behind another switch](station-behind-another-switch.md) | open |
| AB4 | [A forged source is answered into another VPN that imports the same target behind one ASBR](forged-source-behind-one-asbr.md) | limit |
| AB5 | [A forged source is answered into another VPN behind the same ASBR, though each has a target of its own](one-label-for-several-vpns.md) | open |
| AB6 | [A stored shared service that was open could be opened further](open-service-is-opened-further.md) | fixed |
| BD1, DR10 | [The next customer at a deleted customer's address got its Internet packets](heir-gets-the-public-label.md) | fixed |
| BD2, DR6 | [A public prefix went to another tenant while its last holder still announced it](public-prefix-is-not-held.md) | fixed |
| BD14 | [An upstream's short prefix took a VPN's packets for private addresses](internet-route-around-private-space.md) | fixed |
| C3 | [An owner's stolen key could send packets under another customer's label](owner-sends-any-label.md) | fixed |
| CR8 | [A held route target passed to its customer's next tenant](held-target-passes-to-the-new-tenant.md) | fixed |
| CT6 | [A packet from the Internet put a DHCP offer on a private LAN](dhcp-reply-from-the-internet.md) | fixed |
| DU7 | [A power hook that said `off`, and later more, fenced a node](power-hook-is-read-in-part.md) | fixed |
| F15 | [Whoever reached a sandbox's core address could send into its VPN](tunnels-from-anybody.md) | fixed |
| G1 | [One customer's packets reached the heir of another's address and label](heir-of-an-address.md) | fixed |
| G348 | [Private addresses and the core subnet were accepted as public prefixes](private-prefix-accepted-as-public.md) | fixed |
| G381 | [A removed static route or import target went on forwarding while a sandbox recovered](removed-route-forwards-in-recovery.md) | fixed |
| G391 | [One customer's more-specifics take the Internet from all the others](more-specifics-reset-the-gateway.md) | fixed |
| G392 | [An Internet gateway that is given a VPN's target opens that VPN to the Internet](gateway-imports-a-vpn.md) | fixed |
| G393 | [A customer that fills the borders keeps the others' public prefixes off the Internet](public-prefixes-share-a-borders-memory.md) | fixed |
| G396 | [A customer in another site can be given a stranger's public prefix, and `perch check` finds nothing](internet-collisions-between-sites.md) | fixed |
| G461 | [An upstream's more specific route drew packets out of a customer's VPN](internet-route-inside-a-vpn.md) | fixed |
| GD1 | [Two strangers exchanged packets through the sandbox of a common partner](strangers-meet-in-a-partners-sandbox.md) | fixed |
| GD3 | [The gate accepted tunnels from a border's address](borders-are-known-pes.md) | fixed |
| GD6, CR4, RV11, RC9 | [In a recovery a removed partner kept its routes, and a disabled router ended everybody's](former-partner-in-a-recovery.md) | fixed |
| GD7 | [A service's sandbox carried one partner's bytes to another, as ICMP](answers-reach-a-stranger.md) | fixed |
| GD13, DR7 | [A stranger imported public routes by a former Internet target](internet-targets-are-not-held.md) | fixed |
| GT4 | [A killed gate went on forwarding, if its process had run in a time namespace](lease-in-a-time-namespace.md) | fixed |
| GT8 | [A gate that had missed the hosts' last word forwarded a deleted customer's packets](deleted-customer-forwards.md) | fixed |
| H1 | [An era could give away a VNI that a gate still held by the lost config](vnis-of-lost-config.md) | fixed |
| H2 | [The label and route targets of a customer that only etcd's lost writes knew were not held](holds-of-lost-customers.md) | fixed |
| H3 | [A lost customer's label and route targets were not held if its I/O nodes had restarted too](holds-lost-with-io-nodes.md) | fixed |
| K2, Q4 | [A restore gave two owners to a customer whose nodes were cut off](restore-makes-two-owners.md) | fixed |
| K8 | [Two sites without a number gave different customers the same route target and RD](unnumbered-sites.md) | fixed |
| KN34 | [By default, a customer could send tunnels to another site's sandboxes](tunnels-to-another-site.md) | fixed |
| KN35 | [A restore gives a customer two owners, if its gate is newer than the backup and cut off](restore-misses-a-new-gate.md) | fixed |
| KN36 | [A customer with over eight partners gives its routes to a stranger that names it](ninth-partner-admits-strangers.md) | fixed |
| KN37 | [The API gives a stranger another site's public prefix, and with it that customer's packets](api-gives-away-another-sites-prefix.md) | fixed |
| KN37b | [The API can give a stranger another site's public prefix while nobody announces it](silent-holder-loses-its-prefix.md) | fixed |
| KN37c | [In a site that sells no Internet access, the API gives a VPN another site's Internet target](vpn-takes-another-sites-internet-target.md) | fixed |
| KN43 | [A partner of a shared service could announce another partner's prefix](partner-announces-anothers-prefix.md) | fixed |
| KN43b | [Partners that reach a shared service by one route target can announce each other's prefixes](partners-on-one-target.md) | fixed |
| KN43c | [On a shared service that an earlier release stored, one partner can draw another's packets](stored-service-stays-open.md) | open |
| KN111 | [After a recovery, a customer takes back a route target that another tenant now has on other vendors' PEs](restored-target-meets-other-pes.md) | fixed |
| KN111b | [A deleted customer's route target can still go to a stranger with offices on other vendors' PEs](retired-target-reaches-other-pes.md) | fixed |
| LC1, LC2, LC3, VF1, VF5, VG1, VG2, VG3 | [An apply that gave a customer to another tenant let each tenant get the other's packets and routes](customer-passes-to-another-tenant.md) | fixed |
| M5 | [Customers of two sites can be given one hand-written RD or route target](numbers-collide-between-sites.md) | fixed |
| N15 | [`perch delete node` took a refused connection for proof, and one VNI served two customers](delete-node-without-proof.md) | fixed |
| PE4 | [`perch apply` let a customer pass to another tenant with a target that its old tenant uses in another site](new-tenant-collides-between-sites.md) | fixed |
| PG1 | [A customer that was deleted just after a restore left its route target and label free at once](restored-customer-leaves-no-hold.md) | fixed |
| QC12, QC13 | [With no host, one partner's payload reached another, inside the gate's ICMP error](gates-error-reaches-another-partner.md) | fixed |
| QC15 | [An ASBR's frames were taken under a customer's Internet label too](asbr-sends-under-the-public-label.md) | fixed |
| QD8 | [One customer's rollback stored config that an apply is refused](rollback-brings-a-neighbour-into-our-as.md) | fixed |
| QI2 | [A rollback or a lapsed trial gave one prefix to two partners of a service](rollback-gives-a-prefix-to-two-partners.md) | fixed |
| QI3 | [While a tenant was renamed, a service that rejects it took its routes](renaming-lets-a-rejected-tenant-in.md) | fixed |
| QI4 | [A trial that lapsed after a renaming brought back the old name](lapsed-trial-forgets-a-renaming.md) | fixed |
| QI5 | [A stranger without `vpn.external` was given a retired target, and met the former user's offices on other PEs](retired-target-goes-to-an-importer.md) | fixed |
| QI6 | [A buyer that kept the seller's address could send into the seller's service for 120 s](buyer-inherits-a-known-pe.md) | fixed |
| QI7 | [A customer that changes VPN and circuit in one revision gets the former VPN's packets from a PE that serves both](pe-of-both-vpns-sends-to-the-buyer.md) | open |
| QI8 | [A lapsed sale switched the seller's disabled circuit on](lapsed-sale-enables-the-sellers-circuit.md) | fixed |
| QI9 | [After a merger was rolled back, the other tenant had the first one's held targets](undone-merger-leaves-the-holds.md) | fixed |
| QJ6 | [Two applies at once gave one public prefix to two tenants](two-applies-give-out-one-prefix.md) | fixed |
| QM5 | [A backup dropped holds and records to fit a size](backup-drops-holds-to-fit.md) | fixed |
| QR5 | [In a recovery, a new circuit's packets reach the VPN that the same revision takes away](new-circuit-in-a-recovery-reaches-the-former-vpn.md) | open |
| RG1 | [A site was not told of a renaming if it had the new name in a list already](other-site-misses-a-renaming.md) | fixed |
| RG2 | [A file with `based_on` outlived the rollback of a renaming, and then let a rejected tenant in](file-outlives-a-renaming.md) | fixed |
| RG6 | [A merger let a rejected tenant in, in another site or when its trial lapsed](merger-lets-a-rejected-tenant-in.md) | fixed |
| RG7 | [A lapse brought a reflector back, and a stranger met a retired target's offices](lapse-exposes-a-retired-target.md) | fixed |
| S4 | [An election before a restore gave two owners, or reset every customer](election-before-a-restore.md) | fixed |
| SG1 | [A site passes packets between an ASBR and customers that are not `external`](site-passes-an-asbrs-packets-on.md) | fixed |
| SG2 | [An answer to a forged source reaches a stranger behind another ASBR](answer-goes-by-another-asbr.md) | fixed |
| SG3 | [A customer's router behind an MPLS core can pass for any tenant](router-behind-the-core-forges-a-mark.md) | fixed |
| SX1, SX10 | [A sale that keeps the customer, or its undoing, leaked routes and packets](sale-leaks-in-place.md) | fixed |
| SX2, SX11 | [The API gave two tenants one public prefix, during a fault or a trial](public-prefix-check-fails-open.md) | fixed |
| SX3 | [A partner that was no longer imported could send for 120 s](removed-partner-still-sends.md) | fixed |
| SX9 | [A service's sandbox answered a one-way partner's packets to a stranger](one-way-partner-reaches-a-stranger.md) | fixed |
| SX9b | [Within one tenant, a one-way PE can have a sandbox answer to another PE](service-that-looks-like-a-spoke.md) | open |
| SX10 | [Undoing a sale sent the seller's router the buyer's routes](undone-sale-leaks.md) | fixed |
| U1 | [A restore forgot the labels and route targets that were held for deleted customers](restore-forgets-holds.md) | fixed |
| V21 | [BMP showed routes of another VPN under a customer's name](bmp-shows-foreign-routes.md) | fixed |
| V23 | [Two strangers that shared a service reached each other through its sandbox, and one could take the other's packets](strangers-meet-in-a-shared-service.md) | fixed |
| VA4 | [The apply that brings a site's first `internet_targets` can give a stranger another site's public prefix](first-internet-apply-is-unchecked.md) | fixed |
| VF2, VG4 | [A customer that passes to another tenant in several applies leaked packets and routes](sale-with-the-tenant-last.md) | fixed |
| XA3 | [One `perch apply` of two sites' files passed a public prefix to a stranger at once](prefix-passes-between-sites-at-once.md) | fixed |
| Z43 | [A held-back customer that was deleted and brought back started on a stranger's route target](held-back-customer-returns-at-once.md) | fixed |
| Z44 | [One `perch apply` of two files handed a pool to another site on trial](pool-handed-over-on-trial.md) | fixed |
| ZB3 | [Routes that 0.2.0 has sent stay open to strangers after a live upgrade](upgrade-keeps-the-old-marks.md) | fixed |

## Config is lost, or a whole site stops

| ids | bug | state |
| --- | --- | --- |
| A23 | [The death of a controller that led neither the site nor etcd could leave a write in doubt](write-through-another-controllers-member.md) | fixed |
| A30 | [An apply was acknowledged, and then rolled back with the trial that it equalled](acknowledged-on-trial.md) | fixed |
| A31 | [Repeating `perch rollback`, as its error advised, undid it](repeated-rollback.md) | fixed |
| A32 | [A rollback that awaited confirmation made an unconfirmed change final](rollback-on-trial.md) | fixed |
| A33 | [A rollback to a lost revision succeeded, and gave another config](rollback-to-a-lost-revision.md) | fixed |
| A39 | [A rollback was called safe to repeat, though the repeat deleted a customer that somebody had added meanwhile](repeat-undoes-others.md) | fixed |
| A40 | [A patch that stopped gave up its claim while a reboot was pending, and the next took the quorum away](stopped-patch-gives-up-claim.md) | fixed |
| A54 | [A sole survivor that had run alone made a working majority erase its disks](lone-survivor-erases-a-quorum.md) | fixed |
| A72 | [A cluster that was founded while no disk was mounted erased each good disk that came back](blank-cluster-erases-good-disks.md) | fixed |
| AP3 | [The return of an outvoted controller gave the site two leaders](two-leaders-after-an-old-disk.md) | fixed |
| AP4 | [A write that an old disk has outvoted is deleted, though the nodes still run it](nodes-expose-the-old-disk.md) | fixed |
| AP5 | [A plain apply to a site that awaited its restore deleted the running customers](apply-before-the-restore.md) | fixed |
| DU5 | [YAML tags, and all that followed `---`, were passed over in silence](second-yaml-document-is-ignored.md) | fixed |
| F11 | [After a join that was given up, a change was acknowledged on one disk of three](ghost-voter.md) | fixed |
| F12 | [An etcd of the wrong version made its controller erase a good disk](wrong-etcd-erases-a-disk.md) | fixed |
| F12c | [A restore that was never confirmed was not rolled back](unconfirmed-restore-stays.md) | fixed |
| F13 | [A new leader did not check that what it loaded was as new as its election](stale-load.md) | fixed |
| F38e, F37e | [etcd was not compacted while its members kept restarting, and an external one was not checked](etcd-never-compacted.md) | fixed |
| FM7 | [Two new settings claimed a format that 0.3.0 speaks without them](new-settings-in-a-released-format.md) | fixed |
| G7 | [A second site with the same etcd prefix took the first one over](shared-etcd-prefix.md) | fixed |
| G9 | [A stale file revived a deleted customer once 100 changes had passed](stale-file.md) | fixed |
| GD4 | [Another document with an earlier `request_id` was answered 200 and not stored](request-id-reused.md) | fixed |
| GD5 | [An empty value removed a password, an ACL or a policy](empty-value-removes-a-guard.md) | fixed |
| K3, Q6 | [A request without a ticket, long given up, undid a later acknowledged change](change-without-a-ticket.md) | fixed |
| KN2 | [An old disk that no witness exposes can outvote an acknowledged write](unexposed-old-disk.md) | limit |
| KN51 | [A leader stepped down if etcd was merely slow](slow-etcd-is-taken-for-none.md) | fixed |
| KN111c | [After going back to 0.2.1, a site's backups could not be restored](backup-after-going-back-is-refused.md) | fixed |
| N1 | [`perch refill` of a host that could not reach the others crashed one leader after another](refill-crashes-leaders.md) | fixed |
| N3 | [A customer that went on crashing took down its I/O nodes in the end](crash-loop-grows-its-term.md) | fixed |
| N8 | [`perch patch --resume` rebooted two controllers at once](resumed-patch.md) | fixed |
| OS2 | [Behind the firewall of the installation guide, the controllers formed no cluster](documented-firewall.md) | fixed |
| OS5 | [Controllers moved to an endpoint that had come back as an empty etcd](endpoint-of-another-cluster.md) | fixed |
| OS6 | [A damaged key hid a customer from the export and from the next leader](damaged-key-hides-a-record.md) | fixed |
| OS7 | [Just after members were removed by hand, a change was acknowledged on one disk](acknowledged-on-one-disk.md) | fixed |
| OS9 | [With the first name server down, a controller never reached an etcd that is given by name](etcd-behind-a-dead-name-server.md) | fixed |
| OW2, OW3 | [A linked folder, or a variable that was not set, deleted customers](folder-and-empty-variable-delete-customers.md) | fixed |
| QJ3 | [A file of 147 kB with chains made the leader take 2.3 GB](chains-take-the-leaders-memory.md) | fixed |
| QJ4 | [Checking one service's file took the site's API away for over a minute](partners-check-stalls-the-leader.md) | fixed |
| QO7, RE2 | [An admin's `perch confirm` that came too late kept another token's trial](late-confirmation-keeps-anothers-trial.md) | fixed |
| QO11, RE1 | [One site's folder, applied with `--prune`, deleted another site's customers](folder-prunes-another-site.md) | fixed |
| QO15 | [Undoing a customer's deletion in one site deleted its namesake in another](rollback-hits-a-namesake.md) | fixed |
| QU1 | [One slow controller of three leaves the site without a leader, and changes are refused](one-slow-controller-leaves-no-leader.md) | open |
| RE4 | [Checking 1,000 services that share two long prefix lists took seconds of the leader](shared-lists-are-read-for-each-service.md) | fixed |
| RF1 | [Two good controllers of three did not regain a quorum while the third was down](majority-waits-for-the-dead-controller.md) | fixed |
| S1, Q1 | [After the sole-survivor step etcd's members held different data, and later changes vanished with one disk](sole-survivor.md) | fixed |
| S2 | [A site whose config took over a second to load never had a leader again](slow-load.md) | fixed |
| S3 | [A large site's backup could never be restored](large-backup.md) | fixed |
| S6, N2 | [A hung etcd member was shown as voting, so a patch took the quorum away](hung-etcd-member.md) | fixed |
| S7 | [Reading an old revision deposed the leader, and a rollback to it was impossible](old-revisions.md) | fixed |
| S8 | [A promotion undid an ACL that was in effect](promotion-undoes-config.md) | fixed |
| S9, O1, N16a | [A standby with old config took over, and the change was still shown as in effect](standby-with-old-config.md) | fixed |
| S10 | [After etcd was set back twice, nodes ran config that was not stored](era-begun-twice.md) | fixed |
| S14 | [A restore that was never stored deleted running customers](unstored-restore-deletes-customers.md) | fixed |
| S15 | [At etcd's quota the site had no leader, and nothing said why](etcd-quota.md) | fixed |
| ST1 | [Applying the printed site stored `<redacted>` as its EVPN passwords](evpn-password-redacted.md) | fixed |
| ST2 | [A pasted character in `perch disable -m` made backups unrestorable and took away the shadow](disable-message.md) | fixed |
| ST3 | [A late prune deleted a customer that was created after it](late-prune.md) | fixed |
| ST4 | [A prune was acknowledged during a trial, and its customer came back](prune-during-a-trial.md) | fixed |
| ST8 | [A site that awaited its restore passed for one without customers](lost-config-passes-for-empty.md) | fixed |
| TL1 | [One flipped bit on one disk of three ended a running customer](leader-on-a-damaged-disk.md) | fixed |
| TT3 | [A leader of 0.2.1 dropped `site.own_rds` and `core.other_sandboxes`](last-release-drops-new-site-keys.md) | fixed |
| U25 | [Under the package's systemd unit, a controller was killed as it won an election](unit-kills-the-leader.md) | fixed |
| UX2 | [A bare `perch rollback` undid another token's change](rollback-undoes-anothers-change.md) | fixed |
| XA4 | [A leader of the last release let a late apply undo a newer leader's prune](receipts-under-the-last-release.md) | fixed |
| XA5 | [Under a new leader, a site that awaited its restore passed for empty again](lost-config-under-a-new-leader.md) | fixed |
| XB4 | [One flipped bit on one disk spread to every controller that rejoined](damage-spreads-to-new-disks.md) | fixed |
| Z35 | [A disk from before a sole survivor made good disks count as old](disk-from-before-a-sole-survivor.md) | fixed |
| Z36 | [A used ticket answered 200 to another change of the same length](ticket-for-another-body.md) | fixed |
| Z42 | [A sole survivor's mark that was deleted or forgotten still forced a cluster](mark-that-is-no-longer-meant.md) | fixed |
| Z45 | [A `perch confirm` with no number was called safe to repeat, and confirmed somebody else's trial](repeated-confirm.md) | fixed |
| Z47 | [A leftover force-recovery file can erase a controller's newer etcd data within the hour](fresh-mark-that-is-not-meant.md) | fixed |
| Z48 | [A leader that was frozen through a sole-survivor step could write once over its successor](leader-of-a-lost-history-writes.md) | fixed |
| Z49 | [A disk whose forced start was cut short resumed as a cluster of one](forced-start-cut-short.md) | fixed |
| Z55 | [The status advised a `perch confirm` that could confirm somebody else's trial](advice-to-confirm-any-trial.md) | fixed |

## A key or token can do more than it should

| ids | bug | state |
| --- | --- | --- |
| A11 | [A revoked token that the controllers' files still name came back if its revocation was lost](revoked-token-in-the-node-file.md) | fixed |
| A14 | [A revoked token that the controllers' files still name comes back if no disk and no running node knows of that](revoked-token-with-nothing-left-running.md) | fixed |
| A15 | [With no key, a machine at a dead controller's address cost the site its leader](impostor-at-a-controllers-address.md) | fixed |
| A16 | [Members of etcd went on talking to a revoked key that answered at a member's address](revoked-key-that-is-dialled.md) | fixed |
| A17, A18 | [A host's key could report as another host's ended process, and ping as a running one](host-that-takes-anothers-name.md) | fixed |
| A19, A20, A21 | [A host's key could take most of any node's memory, streams or processor with little effort](one-key-takes-a-whole-node.md) | fixed |
| A22 | [A customer's token could read the name of another customer](customer-told-of-another.md) | fixed |
| A24 | [A host's key could speak as a process whose link was on trial, and have it taken for gone](impostor-of-a-process-on-trial.md) | fixed |
| C2 | [A shadow's stolen key could claim a promotion while its gate could not deny it](shadow-claims-a-promotion.md) | fixed |
| DU3 | [A revocation list that root had copied was ignored, and kept the node from starting](copied-revocation-list-is-unreadable.md) | fixed |
| E1 | [With no key, a few handshakes a second at etcd's ports could cost the site its leader](costly-handshakes-at-etcd.md) | fixed |
| E2 | [A revoked controller stayed in etcd if it had changed its member's URLs beforehand](thief-changes-its-urls.md) | fixed |
| E3 | [A revoked token could keep a patch's claim for ever](revoked-token-keeps-claim.md) | fixed |
| G2, M1 | [The key of any host could fetch any customer's sandbox, with its BGP passwords](bystander-copies-a-sandbox.md) | fixed |
| G3, M4 | [A restore or a sole survivor revived revoked tokens](revoked-token-after-lost-writes.md) | fixed |
| G12 | [A copy with a prefix longer than 128 wrote past an array on the receiving host's stack](copy-with-long-prefix.md) | fixed |
| GD8 | [The shipped audit log had a revocation that was never stored](audit-line-before-commit.md) | fixed |
| GD9 | [One client with a stale token hides a revoked token's attempts from the audit log, and a revoked token is never named](denials-are-hidden.md) | fixed |
| GD10 | [Refused requests pushed every change out of `perch audit`](refusals-empty-the-audit-log.md) | fixed |
| GD11 | [A patch's note could forge an audit record in the leader's log](note-forges-an-audit-line.md) | fixed |
| GD12 | [A provisioner could test guesses of the site's passwords unseen](provisioner-guesses-passwords.md) | fixed |
| GD18 | [One token can take all the room for scrapes, or for uploads, and other tokens then get 503](one-token-takes-all-scrapes.md) | fixed |
| KN41 | [A revoked first token works again if all controllers are installed anew and all other nodes restart](first-token-on-new-machines.md) | fixed |
| LC5 | [A customer's token still read it after it had passed to another tenant](former-tenants-token.md) | fixed |
| QO5 | [A provisioner's renaming changed `site.shared`, and it could not undo that](provisioner-changes-a-shared-policy.md) | fixed |
| QO8 | [The token of a deleted or sold customer was listed as valid](deleted-customers-token-is-valid.md) | fixed |
| RD6 | [`perch revoke` said that admin.yaml had the list, and had left it out](revocation-misses-a-renamed-context.md) | fixed |
| RG5 | [The token of a customer that 0.3.0 deleted stays valid after the upgrade](token-of-an-earlier-deletion-is-valid.md) | open |
| S13, X5 | [One report with a host's key used up the customer ids or the eras, or freed a VNI](forged-numbers.md) | fixed |
| TL3 | [A workstation's loss of power took back a key or a revocation](power-loss-takes-back-a-key.md) | fixed |
| TL6 | [A revoked controller's key still opened etcd, if its list was not the longest](etcd-misses-a-revocation.md) | fixed |
| TL7 | [The first token's revocation was never noted if the disk was full at that moment](revocation-not-noted-again.md) | fixed |
| V2 | [The web page sent one site's token to another, and left that site out](fleet-file-misread.md) | fixed |
| X1 | [With no key, ten datagrams a second stopped all forwarding, and two handshakes shut the API](costly-certificate.md) | fixed |
| X2 | [A revoked controller still read and wrote etcd, and could lead](revoked-controller.md) | fixed |
| X2b | [A revoked controller became an etcd voter again after a recovery](revoked-controller-in-a-recovery.md) | fixed |
| X3, M3 | [With no token, requests for metrics starved a node, and false tokens were never limited](scrape-flood.md) | fixed |
| X4 | [With no token, 2 MB of requests made any node take 900 MB](strangers-memory.md) | fixed |
| X6, M2 | [The key of any host could take down any customer](bystander-is-believed.md) | fixed |
| X7 | [A revoked admin token came back at the next election, and ended the valid one](revoked-token-at-an-election.md) | fixed |
| X8 | [One request with a body of many objects froze the leader for 23 s](many-objects.md) | fixed |
| X9 | [An operator's token made a controller take 2.2 GB](config-parsed-for-an-operator.md) | fixed |
| X10 | [An operator's token could shut the admins out, even after it was revoked](operator-shuts-admins-out.md) | fixed |
| X11 | [With no key, a "gone" could be forged wherever a solo runs](reflected-gone.md) | fixed |
| X12, V3 | [A capture could be read with no entry in the audit log](capture-not-audited.md) | fixed |
| Y3 | [A solo that a host's key registered while an era gathered was kept, and could later be given its customer](unordered-solo-is-kept.md) | fixed |
| Z2 | [A host's key could keep its gate deriving keys for busy notices](notices-for-many-incarnations.md) | fixed |
| Z56 | [A revoked token kept its claim on the site if a new token took its name](claim-outlives-a-rotated-token.md) | fixed |
| Z57 | [Two `perch revoke` or `perch renew` at once lost each other's work](two-commands-in-one-folder.md) | fixed |

## A customer stays down or unprotected after a failure

| ids | bug | state |
| --- | --- | --- |
| A61 | [A customer with a thousand switches could not fail over while one of them was off](hub-cannot-change-its-gate.md) | fixed |
| B11 | [With two links cut, a shadow or a standby was put back again and again on a node that could not serve](cut-links-are-forgotten.md) | fixed |
| B15 | [A gate's move to a standby that had just failed with the owner kept the shadow from taking over](move-to-a-lost-standby.md) | fixed |
| B16 | [A partition that began one way left neither side able to serve](one-way-cut-catches-a-pledge.md) | fixed |
| B20 | [A customer that is being served is restarted when its dead owner and the dead target of a gate's move come back](return-after-a-stalled-move.md) | fixed |
| C1 | [An owner, its standby and most controllers fail at once, and the shadow cannot take over](owner-standby-and-controllers-lost.md) | open |
| C4 | [A partition that forms in steps can lose a promotion vote, and then neither side serves](partition-swallows-a-pledge.md) | limit |
| C5 | [A gate that took no orders was replaced for no need, at the cost of the customer's shadow or standby](idle-gate-relieved-at-a-cost.md) | fixed |
| C6 | [A gate that cannot hear the leader is given a term that stops both sides of a partition](deaf-gate-is-given-a-term.md) | fixed |
| CN1 | [With a BMP collector, a VPN route with an IPv6 next hop crashed hosts](bmp-and-an-ipv6-next-hop.md) | fixed |
| CR1 | [A peer's memberships took a border far past its memory](memberships-have-no-bound.md) | fixed |
| F21 | [Probes made a booting router give up its address](probes-look-like-a-conflict.md) | fixed |
| FW2 | [A partner lost a shared service to a leak nine times its size](small-partner-pays-for-a-large-leak.md) | fixed |
| FW3 | [A branch with a partner lost its head office's routes, though they fitted its limit](table-that-fits-is-discarded.md) | fixed |
| FW8 | [After its limit was raised, a customer with partners lacked routes for up to a minute](raised-limit-takes-a-minute.md) | fixed |
| G4 | [A clone of a node, run for 3 s, leaves the leader making terms without end](cloned-node.md) | fixed |
| G434 | [Controllers with empty disks turned off EVPN and origin validation](blank-leader-turns-off-evpn-and-rpki.md) | fixed |
| G530 | [An I/O node can abort just as its last customer leaves](io-node-aborts-after-its-last-customer.md) | fixed |
| GD2 | [One partner's routes cut a shared service off from all other tenants](partners-routes-cut-a-shared-service.md) | fixed |
| GD2b | [A partner that fills a shared service's table can have the service's own router closed](partner-fills-a-services-table.md) | fixed |
| GT1 | [After a power cut from which one host did not return, its customers stayed down](restarted-gate-waits-for-itself.md) | fixed |
| GT6 | [A customer that was configured while its gate was full stays on its host after the room is freed, and the status still says "no room"](no-table-after-room-is-freed.md) | fixed |
| H4 | [Customers stay on a gate that has lost their switch, though a drained I/O node reaches it](drained-gate-not-used.md) | fixed |
| H7 | [A term that starts late is replaced by an identical one as it starts](late-term-replaced-as-it-starts.md) | fixed |
| H24 | [With one office off, a gate that failed just after a new term was replaced only after 1.5 s](new-term-hides-a-silent-switch.md) | fixed |
| H26 | [An owner that resumed in a new term waited afresh for a shadow that had long been out of reach](new-term-waits-afresh-for-a-silent-shadow.md) | fixed |
| J1 | [A customer whose only possible standby cannot reach one of its hosts stays unprotected](standby-cut-from-a-host.md) | fixed |
| J2 | [An owner that reached no controller kept its customer on old config, though the shadow took orders](owner-without-controllers.md) | fixed |
| J3 | [A customer waits for a fence that another I/O node would not need](gate-is-a-poor-witness.md) | fixed |
| K4 | [After a promotion the standby could not take over](standby-useless-after-promotion.md) | fixed |
| K5, M7 | [One customer hid a lost uplink from all, and two took all gates](probe-answers-move-gates.md) | fixed |
| KN24 | [Behind EVPN, a new customer with a deleted one's MAC address is dark while a lost gate's routes linger](evpn-reused-mac-after-a-crash.md) | fixed |
| KN86 | [A partition inside a handover stops a customer, though both sides still reach the core](no-signals-over-the-core.md) | open |
| KN89 | [A gate with no host stops forwarding if it also lacks its standby or a leader](gate-with-no-host-needs-standby-and-leader.md) | open |
| L6 | [After a gate and an owner had restarted, the customer waited another 825 ms for nothing](wait-for-a-gate-that-is-gone.md) | fixed |
| M9 | [A customer that crashes two hosts resets innocent ones](crashes-reset-innocents.md) | open |
| M19 | [A lost uplink reset BFD timers of which `perch apply` does not warn](uplink-resets-unwarned-bfd.md) | fixed |
| N12, Q7 | [One cut link to the leader stops config and repairs for that node's customers](one-cut-link-to-leader.md) | fixed |
| O2 | [A standby that cannot reach the controllers blocks its customers' moves and new shadows](standby-without-leader.md) | fixed |
| O4, Q3 | [A link that lost packets or flapped was never given up, and the site was "healthy"](lossy-link-kept.md) | fixed |
| O5 | [A term that was provably dead was never replaced](dead-term-never-replaced.md) | fixed |
| O6 | [A working gate handed over to a standby that reached no host, or no switch](handover-to-unfit-standby.md) | fixed |
| O11 | [With a gate fenced, a usable I/O node is never used](usable-gate-never-used.md) | fixed |
| O12 | [Brief cuts with no controller left a customer with no owner](no-owner-after-brief-cuts.md) | fixed |
| P4 | [A gate that reaches no other I/O node has its standby changed every second](standbys-changed-without-end.md) | fixed |
| P7 | [The leader kept replacing shadows when it was the owner's link that was slow](slow-owner-link.md) | fixed |
| P8 | [A shadow that fell behind every few seconds was never replaced](relapsing-shadow.md) | fixed |
| P10 | [A gate that reaches no other I/O node, or an owner that reaches no other host, keeps its customer unprotected](member-that-reaches-none-of-its-kind.md) | open |
| P11 | [A customer whose gate had lost both hosts and its standby waited for a fence that a third I/O node would not need](no-better-witness-without-an-owner.md) | fixed |
| P12 | [A customer whose gate has died waits for a fence if no other I/O node reaches its owner](last-io-node-cut-from-owner.md) | fixed |
| P13 | [A customer stayed unprotected if its only possible standby reached neither of its hosts](standby-cut-from-both-hosts.md) | fixed |
| Q2 | [A gate and its owner crash together, and the customer is down until somebody fences them](gate-and-host-lost.md) | limit |
| Q5 | [With owner and shadow lost together, packets were dropped while the replacement rebuilt](no-copy-drops-packets.md) | fixed |
| Q9, L4 | [Two hosts that stall for 2 s lose all their shared customers' sessions](two-hosts-stall.md) | fixed |
| QJ7 | [One route of an ASBR crashed hosts, if it kept coming with other route targets](asbrs-targets-crash-hosts.md) | fixed |
| QK3 | [After a ping in a recovery, one /24 lost most of its packets, and they could crash the gate](ping-poisons-the-route-cache.md) | fixed |
| QL1 | [A customer with 1,000 QinQ circuits has no BGP for 108 s after it loses both hosts](hub-stays-down-after-losing-both-hosts.md) | open |
| RC11 | [Owner, standby and only the leader are lost or cut off, and BFD at 3 x 300 ms resets the sessions](owner-standby-and-leader.md) | fixed |
| RC12 | [With gate and owner silent a customer has no owner, and with no host nobody withdraws its routes](no-owner-and-no-withdrawal.md) | open |
| RU2 | [With three racks and uneven load, gates move to and fro every second](relieved-gate-is-sent-back.md) | fixed |
| RV6 | [A drain during a recovery leaves a standby without the last routes, and the customer is still called `protected`](new-standby-lacks-last-routes.md) | fixed |
| S5 | [A leader that reaches no node leads for ever](deaf-leader.md) | fixed |
| SX3b | [A new `vpn.import_policy` cuts off a PE that has no route at that moment](new-policy-ends-a-pes-grace.md) | fixed |
| SX8 | [A partner with many routes lost them all for another's smaller leak](partner-pays-for-a-leak.md) | fixed |
| SX8b | [A partner loses its routes if another has all but filled a shared service's memory](partner-pays-for-memory.md) | open |
| TL8 | [A replaced machine that booted again took its name back at an election](replaced-machine-takes-its-name-back.md) | fixed |
| VD1, VD2 | [A busy border on a host that is short of memory got no new shadow](busy-border-gets-no-shadow.md) | fixed |
| W1 | [A customer that crashes its hosts kills two more if they are slow to come back](blame-comes-late.md) | fixed |
| XB1 | [A replaced machine took its name back while its successor stalled](replaced-machine-returns-at-a-stall.md) | fixed |
| XE1, XE3 | [A customer over its limit discarded an innocent PE's routes](wrong-partner-is-shed.md) | fixed |
| XF1, XF3 | [A shared service discarded a small partner's routes, or closed its only useful session](small-partner-pays-for-a-leak.md) | fixed |
| YE1 | [Behind EVPN, a circuit stays dark after a mended loop at a leaf that is not among its `switches`](conflict-at-an-unlisted-leaf.md) | fixed |
| YE2 | [Once a gate has outbid an EVPN route, a failover to an I/O node of 0.2.0 leaves the customer dark](old-standby-after-an-outbid.md) | fixed |
| YE3 | [A new customer with a deleted one's MAC address is dark after a gate's loss, if the fabric sends I/O nodes none of each other's routes](reused-mac-without-reflection.md) | fixed |
| Z24 | [A repair waited 96 s for a member that was short of CPU, although the other was dead](slow-member-delays-repair.md) | fixed |
| Z26 | [The leader sent customers back to a gate that they had just failed over from](leader-undoes-failover.md) | fixed |
| Z59 | [Keeping copies off one machine moved customers for ever, and left others with no shadow](machine-as-a-hard-rule.md) | fixed |
| Z63 | [A customer that hangs hosts which are very short of CPU could end more than two](hang-on-starved-hosts.md) | fixed |
| ZC2 | [A gate's stall of 0.2 s darkened a circuit that its standby had missed](short-stall-with-a-stale-standby.md) | fixed |
| ZC3 | [With `forwarding: host`, the loss of owner, standby and leader resets sessions with BFD](no-table-no-bfd-grace.md) | fixed |

## Sessions reset, routes are wrong, or packets are lost

| ids | bug | state |
| --- | --- | --- |
| A48 | [With three racks and two I/O nodes, the loss of one rack reset BFD sessions](rack-with-owner-standby-and-leader.md) | fixed |
| A80 | [Routes were withdrawn after the loss of both hosts under a new leader, although the gate could date the fault](promoted-shadow-hides-the-date.md) | fixed |
| AB7 | [A policy that lowered the local preference by 100 undid graceful shutdown](lowered-preference-ties-with-a-drain.md) | fixed |
| AP2 | [Across an upgrade, a late disable of a border's peer undid a later enable](late-disable-across-an-upgrade.md) | fixed |
| B13 | [A customer that was deleted inside its gate's handover told no peer](deletion-inside-gate-move.md) | fixed |
| B14 | [A customer that was deleted just after its gate or owner had failed told no peer](deletion-inside-failover.md) | fixed |
| B31 | [A stall or crash of the owner lost every packet to a host that was not yet resolved](stand-in-drops-first-packets.md) | fixed |
| B33 | [One office's scan or flood cost another its first packets and its ICMP errors](scan-blocks-other-offices.md) | fixed |
| B34 | [A flood of pings at a circuit's address reset that circuit's sessions](pings-use-up-control.md) | fixed |
| B35 | [After a restart from a copy, an absent router's path hid the fresh path of another](withheld-path-hides-a-fresh-one.md) | fixed |
| B36 | [After a stall, the gate dropped the owner's ARP request along with a packet that it had reclaimed](request-dropped-with-a-reclaimed-packet.md) | fixed |
| B37 | [During a stall of the owner, a stream to a dead host cost other offices their first packets](dead-host-takes-the-deferred-room.md) | fixed |
| B38 | [A flood of long pings, or of UDP, at a circuit's address reset that circuit's sessions](other-floods-use-up-control.md) | fixed |
| B39 | [Packets that wait for a neighbour's answer are lost if their owner fails with its standby, or just after a move or a promotion](crash-loses-waiting-packets.md) | fixed |
| B39b | [Packets that wait for a neighbour are lost if their owner crashes](waiting-packets-die-with-their-owner.md) | open |
| B40 | [A flood of TCP at a closed port of a circuit's address reset that circuit's sessions](tcp-flood-uses-up-control.md) | fixed |
| B41 | [A packet to a new host could leave twice if the network between nodes reordered datagrams](recalled-packet-leaves-twice.md) | fixed |
| B42 | [A stranger's flood at the port of BGP or BFD reset that circuit's sessions](syn-flood-at-bgp-port.md) | fixed |
| B45 | [The announcements of a customer with many switches stalled its new gate, and reset other customers' sessions](announcements-stall-the-gate.md) | fixed |
| B46 | [At a promotion the policers charged again for the packets that had waited, and dropped live ones](promotion-polices-twice.md) | fixed |
| B47 | [The announcements of many customers with many switches stall their new gate, and reset other customers' sessions](many-announcements-stall-the-gate.md) | fixed |
| B48 | [After a restart from a copy, packets can loop between two PEs until a late reflector's End-of-RIB](loop-until-a-late-end-of-rib.md) | fixed |
| B49 | [A circuit that was added to a running customer was never announced](new-circuit-is-not-announced.md) | fixed |
| B50 | [A BGP session went on sending frames over a circuit's lowered MTU, and stalled](session-ignores-a-lower-mtu.md) | fixed |
| B51 | [Beside customers with many switches, a customer's later circuits never heard of its new gate](late-circuits-are-not-announced.md) | fixed |
| B52 | [If a gate's new customers needed some 400,000 copies to announce each circuit once, the last circuits could miss every announcement](announcements-run-out.md) | fixed |
| B55 | [After a gate's crash, the last of its customers' circuits stays dark 5 ms longer for each 1,000 switch ports that moved](paced-announcements-come-late.md) | open |
| B60 | [A flood from a neighbour's own address at the port of BGP or BFD reset that circuit's sessions](flood-from-a-neighbours-address.md) | fixed |
| BD3 | [When a gateway PE with BFD is shut down or rebooted, half of the Internet traffic is lost for 115 s](border-ignores-bfd-in-a-restart.md) | fixed |
| BD4 | [120 s after a gateway is drained, all that the Internet sends through it to `internet: default` customers is dropped](drained-gateway-is-an-unknown-pe.md) | fixed |
| BD5 | [Joining two sites border to border cuts the VPNs that already span them, until the second site is changed too](joining-sites-withdraws-routes.md) | fixed |
| BD6 | [Behind borders, a reflector on a slow link keeps a crashed customer's routes far beyond 120 s](slow-reflector-keeps-dead-routes.md) | fixed |
| BD7 | [A border that was out of reach brings withdrawn routes back, and one that lacks a session outvotes a withdrawal for a minute](border-brings-back-withdrawn-routes.md) | fixed |
| BD8 | [A gateway that also has an IPv6 default route is not left at once: its IPv4 traffic is lost until its whole table is withdrawn](dual-stack-gateway-is-left-late.md) | fixed |
| BD9 | [After the hosts restart, live routes whose target a policy adds are withdrawn from the VPN's other offices](target-added-by-policy.md) | fixed |
| BD10 | [A reflector that is back after 80 s gets a border's End-of-RIB before its routes, so other PEs drop them](border-ends-rib-before-its-routes.md) | fixed |
| BD11 | [When a reflector with RT constraint restarts gracefully, the borders withdraw all of the site's routes from it](reflector-with-rt-constraint-restarts.md) | fixed |
| BD12 | [With `bfd` between sites, a site whose hosts restart is withdrawn everywhere after 0.9 s, though its gates still forward](bfd-between-sites-ends-the-offer.md) | fixed |
| BD13 | [A backup office cannot send to the Internet from its public prefix](backup-office-cannot-send.md) | fixed |
| BD15 | [The Internet's route beats a customer's own backup route](internet-beats-a-backup-route.md) | fixed |
| BD16 | [Behind borders, a stranger with the same RD hides a route even between offices of one site](shared-rd-behind-borders.md) | fixed |
| BD17 | [A drained gateway goes on getting the traffic of a customer that has a default route of its own](drained-gateway-keeps-its-specifics.md) | fixed |
| BD21 | [After a session to one border is reset, 200 blackholes are exported](more-than-100-blackholes.md) | fixed |
| BD22 | [A reflector keeps a dead route for 135 s if its customer crashes twice and then the borders restart](border-misdates-a-second-crash.md) | fixed |
| BH1 | [A router that dies together with both of its customer's hosts keeps its routes, though its BFD is down](router-dies-with-both-hosts.md) | fixed |
| BL2 | [After both borders had restarted, sandboxes withdrew live routes for up to 10 s](resent-routes-wait-as-echoes.md) | fixed |
| C7 | [A slow shadow keeps a gate on a lost path until BFD falls](slow-shadow-keeps-a-gate-on-a-lost-path.md) | fixed |
| CN2 | [A policy that scrubbed communities let a dead router's route beat its backup](policy-strips-llgr-stale.md) | fixed |
| CN3 | [A router missed the Cease if the same apply changed its password](cease-signed-with-the-new-password.md) | fixed |
| CR2 | [A hub with a target for each spoke stalled both borders for minutes](hub-with-many-targets-stalls-borders.md) | fixed |
| CR3 | [Giving a running site its first RPKI caches stops its Internet customers' routing while those are silent](first-rpki-cache-stops-routing.md) | fixed |
| CR5 | [Adding slow BFD withdraws a static route that works](slow-bfd-withdraws-a-working-route.md) | fixed |
| CR6 | [A static route with BFD at 3 x 100 ms outlives its router for 4 s, if another user of the session has `multiplier: 1`](shared-bfd-takes-the-slower-timers.md) | fixed |
| CR9 | [While a reflector does not read, one customer's flaps fill both borders' memory](flaps-fill-a-border-for-a-stuck-peer.md) | fixed |
| CR10 | [A VPN whose 5,000 offices share two prefixes takes 35 to 78 s to learn, not half a second](prefix-of-many-offices.md) | fixed |
| CT1 | [An invalid route passed origin validation by a BLACKHOLE that the policy removed](blackhole-community-passes-rpki.md) | fixed |
| CT2 | [After the loss of both hosts, a dead static next hop took the traffic from its backup](dead-next-hop-returns.md) | fixed |
| CT3 | [With two DHCP servers, one whose next hop is not yet resolved is never sent a request](dhcp-server-is-never-asked.md) | fixed |
| CT4 | [Full-size packets to a tagged or jumbo circuit vanish in a narrow underlay, with no ICMP, while the status says `healthy`](narrow-path-goes-unmeasured.md) | fixed |
| CT5 | [After a customer's loop of 2 s between two EVPN leaves, the documented remedy leaves the circuit dark, and the status turns `healthy`](evpn-conflict-outlasts-the-move.md) | fixed |
| CT7 | [A multihop session across a link with a smaller MTU delivers no route, and is reset every 9 s](multihop-session-stalls-at-a-narrow-link.md) | fixed |
| CT8 | [Adding a multihop neighbour withdraws a working static route that has BFD with the same router](multihop-neighbour-breaks-static-bfd.md) | fixed |
| CT9 | [A router that says AdminDown loses its static routes, unless this sandbox has seen the session up](admin-down-loses-its-routes.md) | fixed |
| CT10 | [A multihop neighbour's BGP crosses the underlay as best effort](multihop-bgp-is-best-effort.md) | fixed |
| CT12 | [Rejecting `unverified`, as the guide advises, filters every private route of a customer with Internet access](private-routes-are-unverified.md) | fixed |
| CT13 | [A circuit gets twice its share of voice if some of its packets go through the sandbox](voice-share-is-given-twice.md) | fixed |
| CT17 | [An I/O node reset its EVPN sessions when the fabric sent over 100 messages a second](evpn-updates-count-as-handshakes.md) | fixed |
| CT18 | [One customer's router lowers the MTU of another customer's circuit, on an underlay that is wide enough](one-router-narrows-another-customer.md) | fixed |
| CT20, PB6 | [When IPv6 is taken off a circuit, its hosts keep their addresses for 30 days](last-subnet-is-not-taken-back.md) | fixed |
| CV1 | [A border's withdrawals overtook the routes that were to stand in for them](cover-comes-before-the-routes.md) | fixed |
| CV2 | [Over a slow link, one border can withdraw routes that the other has yet to pass on](cover-of-a-client-comes-too-soon.md) | open |
| DL1 | [A live route could go missing as borders of two sites returned from one fault](crossed-losses-of-borders.md) | fixed |
| DL2 | [A PE's fresh routes are filtered 112 s after its restart, if the borders have restarted since](restarted-pes-fresh-routes-are-filtered.md) | fixed |
| DL3 | [Another site lost an office's routes, if that office was away for 25 s and a border A was lost too](absent-office-and-lost-border-a.md) | fixed |
| DL3b | [After a live upgrade of two joined sites, one's border B still gave a lost customer only 25 s](upgraded-site-is-not-known-to-heed-ages.md) | fixed |
| DR5 | [Turning `multihop` on or off is "in effect", but the neighbour's routes stay as they were](multihop-changed.md) | fixed |
| EX1 | [With no leader, restarted sandboxes send the reflectors more than `recovery_updates_per_s`](leaderless-hosts-exceed-the-budget.md) | open |
| EX1b | [A replaced border exceeds `recovery_updates_per_s` if its table would take over 75 s](border-exceeds-the-budget.md) | open |
| EX2 | [Behind borders, a recovery's withdrawals reached the reflectors at any rate](borders-withdrawals-exceed-the-budget.md) | fixed |
| EX3 | [When a large customer was lost for good, a reflector on a slow link lost the other customers' routes too](slow-reflector-loses-live-routes.md) | fixed |
| EX4 | [A border's peer that names very many targets is sent routes that it did not ask for](many-memberships-get-every-route.md) | open |
| F1 | [A flood through one customer's long ACL reset other customers' sessions](flood-through-long-acl.md) | fixed |
| F2 | [A customer could stall its host with ARP, within the default limits](costly-control-frames.md) | fixed |
| F3 | [When one of two switches died, sessions were reset although the router was heard through the other](second-switch.md) | fixed |
| F4 | [The gate dropped gratuitous ARP on the core, so a gateway's failover blackholed backbone traffic for 12 s](gratuitous-arp-on-core.md) | fixed |
| F5 | [After a restart from a shadow that was behind, BFD failed the new session and withdrew a live router's routes](bfd-after-restart.md) | fixed |
| F8 | [A circuit with link-local addresses was a path MTU black hole for every other site](link-local-too-big.md) | fixed |
| F9 | [With `data_pps`, a flood on one policed circuit took down the customer's other offices](data-limit-across-circuits.md) | fixed |
| F10 | [An anycast or proxied IPv6 next hop never recovered from a new MAC](anycast-next-hop.md) | fixed |
| F11 | [One packet from another circuit failed the BFD of a link-local neighbour](link-local-bfd.md) | fixed |
| F12 | [ACL rules for IPv6's extension headers were accepted, but matched nothing](acl-extension-headers.md) | fixed |
| F13 | [Packets that waited for a neighbour were sent when their host became the owner again, however much later](old-waiting-packets.md) | fixed |
| F14 | [A policer that was raised kept its debt from the old rate](raised-policer.md) | fixed |
| F15b | [A new export target costs a customer all its routes at an FRR or GoBGP reflector](new-export-target-withdraws-all-routes.md) | fixed |
| F22 | [A route kept a next hop that had stopped answering](dead-next-hop.md) | fixed |
| F22b | [Static routes were withdrawn as a short partition healed](cut-off-sandbox-withdraws-static-routes.md) | fixed |
| F23 | [VPN routes that Perch could not use reset sessions, invented prefixes and beat usable ones](unusable-vpn-routes.md) | fixed |
| F24 | [A MAC that moved to a circuit's other switch was dark for up to a minute](moved-mac.md) | fixed |
| F25 | [A rebooted router's stale route beat its backup after BFD had failed](stale-route-outlives-bfd.md) | fixed |
| F26 | [`remove_private_as` hid the neighbour's own AS](private-as-hides-a-loop.md) | fixed |
| F27 | [Over equal-cost paths, ICMP errors missed the machine whose packet they quoted](icmp-errors-miss-their-flow.md) | fixed |
| F29 | [A neighbour in the site's own AS was accepted, and discarded every route](neighbour-in-our-as.md) | fixed |
| F31b | [One lucky answer let a standby take over from a gate whose switch faltered for every node](lucky-standby-vouches.md) | fixed |
| FR1 | [A gate that is short of time for half a second dropped packets of the heaviest customers that it could have kept](brief-overload-costs-the-heaviest.md) | fixed |
| FW1 | [Long packets from a second data centre vanished with no ICMP](too-big-by-a-second-hub.md) | fixed |
| FW4 | [The Internet got no ICMP from a customer with a default route of its own](no-too-big-for-the-internet.md) | fixed |
| FW5 | [Splitting a static route sent packets by the default route for a moment](split-static-route-leaks.md) | fixed |
| FW6 | [The gate's strict uRPF dropped an anycast address beyond its 64th circuit](anycast-on-many-circuits.md) | fixed |
| FW7 | [An ACL that permits UDP dropped later IPv6 fragments behind another header](later-fragment-behind-a-header.md) | fixed |
| G301 | [Packets that wait for a neighbour's answer are lost if the gate changes and then the owner fails](new-gate-lacks-waiting-packets.md) | fixed |
| G302 | [Sessions that had just opened were reset when both hosts stalled for two seconds](stalled-hosts-of-new-sessions.md) | fixed |
| G304 | [After the loss of both hosts, a few packets took a route that the peers had seen withdrawn](gate-sweeps-after-the-peers.md) | fixed |
| G310 | [Where hosts forward, packets are lost when owner and shadow fail together](hosts-lost-without-a-table.md) | fixed |
| G349 | [A blackhole route with NO_EXPORT never reached the upstream router](blackhole-stops-at-the-gateway.md) | fixed |
| G351 | [A hand-written RD that a stranger has too hides routes at FRR and GoBGP](shared-rd-hides-routes-at-frr-and-gobgp.md) | fixed |
| G361 | [Routes were withdrawn because Perch's own limit dropped their next hops' ARP replies](policed-replies-kill-next-hops.md) | fixed |
| G383 | [With no host left, traffic stopped after half a minute, though the gate had the routes](no-host-answers-arp.md) | fixed |
| G395 | [A border's peer that is shut down keeps the site's routes if it has BFD](shut-down-peer-keeps-routes.md) | fixed |
| G397 | [A drained Internet gateway got traffic from a sandbox that started afterwards](drained-gateway-gets-traffic-again.md) | fixed |
| G420 | [A sandbox passed on packets from a PE whose routes it had all filtered, and its gate did not](filtered-routes-allow-transit.md) | fixed |
| G430 | [A static route whose BFD is down is used for 5 s after a double crash](failed-static-route-returns-after-a-crash.md) | fixed |
| G431 | [A multihop router behind a disabled circuit was neither told nor listed](multihop-peer-of-a-disabled-circuit.md) | fixed |
| G432 | [Hosts kept their default router on a disabled circuit](no-final-router-advertisement.md) | fixed |
| G462 | [A customer's router with BFD kept its routes after its neighbour was removed](router-with-bfd-keeps-routes-after-removal.md) | fixed |
| G463 | [A border's session flapped after a long partition had healed](border-session-flaps-after-a-long-cut.md) | fixed |
| G490 | [A reflector running FRR that is short of CPU can drop a restarted sandbox's routes for a few seconds](slow-frr-drops-a-restarted-sandbox.md) | open |
| G511 | [Behind borders, a new customer was sent older states of its routes](lab-changes-a-route-that-is-still-arriving.md) | fixed |
| G591 | [A host aborts if an old gate is heard again while a sandbox is being copied](copy-meets-an-announcement.md) | fixed |
| G602 | [A gateway that lacks one family's default route goes on getting the traffic of a customer with a default route of its own](half-drained-gateway-keeps-its-specifics.md) | fixed |
| G605 | [Packets were lost for 0.3 ms when a gate that had stalled in a move woke](returning-gate-drops-frames.md) | fixed |
| G606 | [Behind EVPN, a replaced router's second address can keep the old MAC](evpn-second-address-keeps-the-old-mac.md) | fixed |
| G614 | [When a gate's path to a switch narrows, an open BGP session stalls at its next large update and is reset](path-narrows-under-a-session.md) | fixed |
| G614b | [When the path from a router narrows under a session, its next large update resets the session](routers-segments-stall-on-a-narrowed-path.md) | open |
| GD14 | [A change that was never stored made the hosts drop their RPKI data](uncommitted-rpki-caches.md) | fixed |
| GD15 | [A multihop session on its backup circuit falls to a blind flood of SYNs](multihop-flood-on-the-backup-circuit.md) | fixed |
| GD16 | [One customer's long packets use up an Internet gateway's too-big messages, and other customers' long packets vanish unanswered](too-big-is-shared-at-a-gateway.md) | fixed |
| GD19 | [A static route stays in use with its BFD down, after `bfd` is taken off and put back](static-bfd-verdict-outlives-its-session.md) | fixed |
| GD21 | [A packet that waited for ARP keeps an EF mark that its circuit has not bought](waiting-packet-keeps-its-mark.md) | fixed |
| GK2 | [Behind a gate of 0.2.1, a silent owner cost 370 ms of packets once the hosts were upgraded](earlier-gate-loses-packets-at-a-promotion.md) | fixed |
| GK5 | [A table that moves into or out of the kernel has no last routes until it has been sent again](reloading-table-has-no-last-routes.md) | fixed |
| GK5b | [A table that takes over a second to be sent whole leaves no last routes until it has arrived](slow-whole-table-has-no-last-routes.md) | open |
| GT2, GT3, CT15, CT21 | [A replacement never learned of the stations that its gate was forwarding to](replacement-lacks-the-gates-neighbours.md) | fixed |
| GT5 | [Hosts that were heard again for a few seconds started the gate's 108 s afresh](brief-return-prolongs-last-routes.md) | fixed |
| H8 | [A customer's own lossy circuit moved its gate, and had other gates refused](shared-loss-moves-gates.md) | fixed |
| H9 | [BFD can fall before a lossy path to a switch is given up](lossy-uplink-outruns-bfd.md) | limit |
| H20 | [A copy that was out of date announced routes that had been withdrawn](old-copy-announces-withdrawn-routes.md) | fixed |
| H21 | [A router that had negotiated a short hold time dropped live routes while the leader waited for dead hosts](negotiated-hold-time.md) | fixed |
| H25 | [With a long `linger_us`, a gate that dies after a false alarm resets fast BFD](linger-stretches-a-false-alarm.md) | fixed |
| HW1 | [Under `forwarding: host`, an owner that stalls and is replaced loses the packets that it was sent](stalled-owner-loses-its-packets.md) | open |
| I5 | [A quarantined customer's crash loop freezes its neighbours on the core](crashed-solo-spins-its-deputy.md) | fixed |
| IR1 | [As a border returns from a silence, packets can take routes that were already withdrawn](withdrawn-routes-as-a-border-returns.md) | fixed |
| IR1b | [A border that was silent sends its old table, if its reflectors take over 10 s to replace it](old-table-after-ten-seconds.md) | open |
| IS1 | [Routes that were discarded as loops stayed missing once they were none](discarded-loops-stay-missing.md) | fixed |
| IS2 | [A router without route refresh does not send again the loops that a former `max_prefix` discarded](loops-of-a-router-without-refresh.md) | fixed |
| IS3 | [A PE that passed its limit while a config was worked through kept its routes](leak-during-a-walk-stays.md) | fixed |
| K7 | [An empty list in a policy's condition accepted every route](empty-condition.md) | fixed |
| K10 | [A dual-homed prefix was blackholed for 109 s beside a live backup](dual-homed-prefix-blackholed.md) | fixed |
| K11 | [A dead core gateway blackholed its flows for 12 s beside a live one](dead-core-gateway.md) | fixed |
| K15, M10 | [Routes stayed stale for over 120 s after a restore and a loss of power, or after a clock stood still](outage-dated-too-late.md) | fixed |
| KN13 | [Routes that only one border had go at once when it restarts](lost-borders-own-routes-go-at-once.md) | fixed |
| KN13b | [A lost border's routes went at once, if the other had lost their peer shortly before](second-lost-border-drops-live-routes.md) | fixed |
| KN20 | [While a customer has no host, packets over a circuit's MTU are lost](large-packets-need-a-host.md) | fixed |
| KN21 | [Behind a border that is a quarter full, a new customer lacks its VPN's routes for up to a minute](new-customer-waits-for-a-refresh.md) | open |
| KN22 | [A stranger at another vendor's PE hides a customer's routes, if both have one hand-written RD](other-pe-with-the-same-rd.md) | open |
| KN23, ZA1 | [A PE that clears the bottom-of-stack bit loses its routes if their RD looks like a label](rd-is-read-as-a-label.md) | limit |
| KN27 | [Live routes are withdrawn if the only reflector is down for 80 s while one sandbox is absent](late-reflector-waits-for-an-absent-sandbox.md) | open |
| KN28 | [If one packet is lost as a circuit is removed, its router is never told](lost-cease-is-not-repeated.md) | fixed |
| KN29a, KN29 | [In a gate's move, the packets of one circuit passed those of another](new-gate-teaches-circuits-one-by-one.md) | fixed |
| KN29b | [A gate's planned move can reorder two packets if the way to the gates is slow](gate-move-reorders-beside-punts.md) | open |
| KN40 | [A customer that has moved to a host with no RPKI data accepts invalid routes](rpki-fails-open-after-a-move.md) | fixed |
| KN40b | [An invalid route is accepted if its customer loses both hosts while the RPKI caches are down](restart-forgets-rpki-data.md) | fixed |
| KN46 | [One customer's allowed subnets can close an Internet gateway's sessions](exports-beyond-a-gateways-limit.md) | fixed |
| KN65 | [One partition that cuts off a customer's gate and shadow resets its sessions with BFD](parted-gate-and-shadow-reset-bfd.md) | fixed |
| KN69 | [Taking `bfd` off a neighbour reset its session with BIRD and FRR](taking-bfd-off-resets-the-session.md) | fixed |
| KN77 | [A gate's crash resets sessions with BFD, if the standby has missed any change](stale-standby-resets-bfd.md) | fixed |
| KN77b | [A failover to a standby that has missed a change of circuits resets sessions with BFD, if no other I/O node could replace it](standby-lacks-a-new-circuit.md) | open |
| KN78 | [With both hosts lost and no table at the gate, a working static route gives way to its backup until BFD is up](static-route-waits-for-bfd.md) | fixed |
| KN93 | [Reflectors keep a route that died while a border had no host, for up to 75 s](reflector-keeps-what-died-with-no-border.md) | open |
| KN101 | [Broadcast ARP in a neighbour's name could use up a low `control_pps`](broadcasts-use-up-a-low-limit.md) | fixed |
| KN119b | [Packets are still lost 10 s after one reflector is cut off](packets-lost-after-a-reflector-is-cut-off.md) | fixed |
| KN120, KN10 | [When 80 customers lose both hosts on a busy machine, live routes are withdrawn from the backbone](crash-80-withdraws-live-routes.md) | open |
| KN123 | [While machines failed, customers' routers got updates that no change explained](machines-fail-sends-unexplained-updates.md) | fixed |
| KN140 | [By default, a site with gateways dropped customers' own MPLS in UDP](customers-own-tunnels-are-dropped.md) | fixed |
| LD1 | [Live routes are withdrawn from the backbone while seven eighths of the recovery budget lie unused, if other customers have a router switched off](budget-goes-to-idle-hosts.md) | fixed |
| LD2, LD3 | [Beside a large backbone, a border's copy or a reflector's restart stalled and crashed hosts](border-works-in-one-step.md) | fixed |
| LD4 | [One VPN with many members fills both borders, and another VPN loses a route that it had](one-vpn-fills-the-borders.md) | fixed |
| LD5 | [With borders, `recovery_updates_per_s` causes the flood that it is meant to prevent, and does not bound it](pacing-floods-the-reflectors.md) | fixed |
| LD7, RC8 | [The slower border brought back routes that had been replaced or withdrawn](route-goes-back-in-time.md) | fixed |
| LD8 | [A low `recovery_updates_per_s` is accepted and exceeded sixfold](budget-has-a-hidden-floor.md) | fixed |
| LD9b | [A replaced gate that woke from a pause could send a large late batch, and its customer then lost packets](late-batch-costs-packets.md) | fixed |
| LK1, ZA2, ZC1 | [One member of a gate's bond that was dead both ways reset a protected customer's sessions](link-dead-both-ways.md) | fixed |
| LK1b | [One dead member of a gate's wide bond reset sessions with BFD at 3 x 300 ms](dead-link-outruns-bfd.md) | fixed |
| LK2 | [One narrow link among several lost a share of the long packets for good, while the site was `healthy`](one-narrow-link-of-four.md) | fixed |
| LK4 | [An owner that woke from a long pause announced dead routes again](pause-brings-back-dead-routes.md) | fixed |
| LK5 | [Parting two sites withdrew their live routes for a moment, though a shared reflector had them](parting-sites-withdraws-routes.md) | fixed |
| LX1 | [A reflector's restart sent packets by withdrawn routes](returning-reflector-brings-routes-back.md) | fixed |
| LX2 | [A replaced border B sent the reflectors its table a second time, at any rate](renewed-offer-floods-the-reflectors.md) | fixed |
| LX2b | [If border B is lost again while it renews its offer, the reflectors drop its routes at once](border-lost-while-it-renews.md) | open |
| M11 | [`perch reflector-config` printed for a reflector that never withdraws](openbgpd-as-reflector.md) | fixed |
| ME3 | [A gate's move reorders or loses packets if the old gate is over a second behind](old-gate-over-a-second-behind.md) | open |
| ME4 | [A gate that was cut off between two terms of its own held up all packets at the standby that had taken over](gate-cut-off-between-its-terms.md) | fixed |
| ME5 | [A lost border's new routes were withdrawn while the other border's copies were on their way](lost-borders-new-routes-go-too-soon.md) | fixed |
| MV1 | [A swap with a lagging shadow leaves the customer without a new standby](swap-names-a-lagging-shadow.md) | fixed |
| O16 | [One lost datagram made a later crash withdraw the customer's routes](lost-end-of-recovery.md) | fixed |
| OP2 | [One `perch clear` resets a session with BFD twice, and blames the second reset on the path](clear-with-bfd.md) | fixed |
| OS1 | [A gate whose kernel has no route to a switch hands over too late or not at all, and a protected customer's sessions reset](gate-without-a-route.md) | fixed |
| OS3 | [After a narrow detour of two seconds in the underlay, full-size packets vanish and BGP resets again and again, for up to ten minutes](kernel-remembers-a-narrow-path.md) | fixed |
| OS4 | [A link that damages a third of an owner's datagrams is never left, the site is `healthy`, and the metric says that a socket overflows](damaged-datagrams-hide-a-bad-link.md) | fixed |
| OS10 | [The kernel path sends data to a next hop that the machine's routes do not give, while probes and BGP pass and the site is `healthy`](kernel-path-has-another-next-hop.md) | fixed |
| OV1 | [A gate's move reordered packets if the old gate was behind](lagging-old-gate-reorders-packets.md) | fixed |
| OV9 | [Packets are reordered when the gate's table takes over from an owner that is late](table-overtakes-a-late-owner.md) | open |
| PA1 | [A route that is newer than a move's checks can come twice](new-route-in-a-change-of-pair.md) | limit |
| PB1 | [Behind the guide's leaves, packets do not follow a MAC address to another leaf for 25 to 30 s](evpn-router-moves-to-another-leaf.md) | fixed |
| PB2, CT19 | [Behind EVPN, packets go back to a dead leaf for 30 s, after they had followed the router that took over](evpn-old-route-draws-packets-back.md) | fixed |
| PB3 | [One dead link of four or more resets a protected customer's sessions, though the standby's path is clean](one-dead-link-of-many.md) | fixed |
| PB4 | [When an EVPN session comes up, a dead IPv6 next hop takes its traffic back from the working backup for 16 s](evpn-route-revives-a-dead-next-hop.md) | fixed |
| PB5 | [Behind a switch that snoops MLD, IPv6 hosts get no router and no lease, and cannot resolve their gateway](snooping-switch.md) | fixed |
| PB8 | [A multicast stream of 100 Mbit/s on a customer's LAN makes up to half of its ARP and DHCP requests fail](multicast-stream-starves-arp-and-dhcp.md) | fixed |
| PB9 | [Behind EVPN, a standby router that takes over on a quiet leaf gets no packets for 20 s, though its leaf announces it](evpn-route-from-a-quiet-leaf-is-ignored.md) | fixed |
| PC4 | [A stall of 3 s of a border's two hosts reset a session of every customer](stall-resets-every-session-to-a-border.md) | fixed |
| PD1 | [After the hosts restarted, an office without BGP was cut off from its VPN until the other office's router was back](office-without-bgp-loses-last-routes.md) | fixed |
| PD2 | [Packets that waited for ARP through a gate's move were delivered again, if the owner and then the new gate failed](waiting-packet-leaves-twice.md) | fixed |
| PE1 | [Turning RPKI on withdrew valid routes until the hosts had loaded the data](first-cache-withdraws-valid-routes.md) | fixed |
| PE2 | [Hosts behind a slow RPKI cache never tried the next, and the site was `healthy`](slow-cache-is-not-reported.md) | fixed |
| PE3 | [The loss of gate and standby together reset sessions with the default BFD](gate-and-standby-reset-bfd.md) | fixed |
| PE3b | [The loss of gate and standby together resets sessions whose BFD is faster than 3 x 300 ms](gate-and-standby-reset-fast-bfd.md) | open |
| PF4 | [A short stall of all hosts resets sessions that have BFD, whatever their hold time](common-stall-resets-bfd-sessions.md) | fixed |
| PF6 | [With both hosts lost, any change to an import policy ends its neighbours' last routes](harmless-change-ends-last-routes.md) | fixed |
| PT1 | [A host that left a slow RPKI cache never reached the next, and `perch patch` stopped waiting for its data](slow-cache-is-never-left.md) | fixed |
| PX1 | [One gateway of two that answers ARP but forwards nothing, or no BGP, parts a VPN](half-dead-gateway-parts-a-vpn.md) | fixed |
| PX1b | [Flows stay on a core gateway that drops only MPLS in UDP](gateway-that-drops-only-tunnels.md) | open |
| PX1c | [Behind gateways that track connections, a little loss stalls sessions for 2 s](detours-cross-stateful-gateways.md) | fixed |
| PX1d | [If one gateway filters ICMP and the other drops BGP, every session to the borders is lost](sessions-shun-a-gateway-that-filters-icmp.md) | fixed |
| PX2 | [A gateway with a smaller MTU stalls routes, and sessions to the borders reset every 9 s](narrow-gateway-stalls-routes.md) | fixed |
| PX2c | [Customers' large packets vanish at a gateway whose MTU is under `core.mtu`](large-packets-vanish-at-a-narrow-gateway.md) | open |
| PX3 | [An export policy undid graceful shutdown, and a floating route's low preference](export-policy-undoes-graceful-shutdown.md) | fixed |
| PX4 | [A working static route is withdrawn when its router's BFD changes its source address](bfd-is-matched-by-source.md) | fixed |
| PX5 | [Under Linux's custom multipath hash, flows stayed on a dead next hop](custom-multipath-hash.md) | fixed |
| PX6 | [With a BFD multiplier of 1, a router's shorter interval resets the session](bfd-is-late-after-a-shorter-interval.md) | fixed |
| PX7 | [A border drops the fragments of another site or of a reflector, and never gets its table](fragments-to-a-border.md) | fixed |
| PX9 | [BFD changes its timers with no Poll Sequence, if the Final of its handshake comes late](final-of-an-earlier-poll.md) | fixed |
| PX10 | [With a hold time of 3 s, KEEPALIVEs go out more often than once a second](keepalives-faster-than-one-a-second.md) | fixed |
| QC1 | [An ASBR that has restarted is sent packets under its old labels](returning-asbr-gets-packets-under-old-labels.md) | open |
| QC2 | [Taking one of two ASBRs out of the config loses its flows for seconds](removing-an-asbr-loses-packets.md) | open |
| QC3 | [A route that an ASBR has withdrawn is used for 110 s, if one border has lost that ASBR](withdrawn-route-stays-if-one-border-lost-the-asbr.md) | open |
| QC4 | [With no host, a harmless term in a chain of policies ends all of a router's last routes](change-of-a-chain-ends-all-last-routes.md) | open |
| QC5 | [With no host, the gate ends a live router's BFD if a neighbour with its address is shut down](disabled-neighbour-ends-anothers-bfd.md) | open |
| QC8 | [Any change of the site lets in an ASBR that `retry_s: 0` holds down](site-change-releases-an-asbr-over-its-limit.md) | open |
| QC9, QP5 | [A customer's MED is passed on to the MPLS core](customers-med-reaches-the-asbr.md) | open |
| QC11 | [A hub's aggregate discards the packets between its spokes](hubs-aggregate-discards-packets-between-spokes.md) | open |
| QC14 | [With no host, shutting down an unused ASBR ends the last routes by every PE](shutting-down-one-asbr-ends-all-last-routes.md) | open |
| QD1 | [A renaming parted a VPN while one office's hosts heard no controller](renaming-parts-a-vpn-whose-host-is-cut-off.md) | fixed |
| QD2, QP3 | [An aggregate draws traffic to a line that is drained, a backup or dead](aggregate-ignores-the-state-of-its-line.md) | open |
| QD6 | [An ASBR that `max_prefix` has shut out stays out after its limit is raised](higher-limit-leaves-an-asbr-down.md) | open |
| QD11 | [A withdrawn route stays in use while a change of pair is being taken back](dead-route-outlasts-a-move-taken-back.md) | open |
| QD12 | [After `bfd` is taken off a neighbour, its dead router keeps a static route's packets until the hold time ends](removed-bfd-hides-a-dead-next-hop.md) | open |
| QD13 | [A third ASBR, of other VPNs, keeps packets on an ASBR that has lost both its sessions](packets-stay-on-a-lost-asbr.md) | open |
| QF6 | [When both borders of a full site are lost, live routes are withdrawn](both-borders-lost-withdraws-live-routes.md) | open |
| QI1 | [Renaming a tenant lost packets for as long as its routes took to be sent again](renaming-withdraws-a-large-vpn.md) | fixed |
| QJ1 | [A dead site's routes stay for about 150 s, if the living site's hosts restart meanwhile](dead-sites-routes-outlast-a-restart.md) | open |
| QK4 | [The kernel reorders the flows of a router that sends by two switches](kernel-reorders-what-comes-by-two-switches.md) | open |
| QL3 | [In a recovery, a hub with over 64 offices sends to a dead router for 75 s](hub-sends-to-a-dead-router.md) | open |
| QM2 | [A customer cannot reach its live stations past the 4,096th on a circuit, or the 8,192nd in all](stations-past-the-4096th-are-dark.md) | open |
| QM3 | [When a border restarts, a hub loses the live routes of every branch past the 4,096th](lost-border-takes-routes-past-4096-rds.md) | open |
| QM4 | [After routes of over 1,024 RDs are withdrawn, other RDs' new routes take 10 s, and a border's restart withdraws their live ones](flap-of-1024-rds-costs-other-routes.md) | open |
| QP1 | [A router with a small send buffer needs 12 s for a table that takes 0.3 s](table-waits-for-ticks.md) | open |
| QP2, RA4 | [A border's peer without graceful restart is never in step if it sends an UPDATE every few seconds](busy-peer-is-never-in-step.md) | open |
| QP4 | [An aggregate discards the packets of a router in long-lived graceful restart](aggregate-discards-a-stale-routes-packets.md) | open |
| QP8 | [A packet that leaves an office with a TTL of 5 arrives behind the MPLS core with 253](ttl-grows-across-the-core.md) | open |
| QR1, QJ2 | [After all hosts restart, an office loses the live routes of one on another pair of borders, or in a joined site](restart-withdraws-the-other-pairs-live-routes.md) | open |
| QR2, QJ5 | [A customer that loses both hosts as it changes its pair loses all its VPN's routes for a moment](replacement-on-the-next-pair-drops-live-routes.md) | open |
| QR3 | [A restarted border waits 75 s for a customer that has left its pair, and the backbone keeps that customer's withdrawn routes](border-waits-for-a-customer-that-has-left.md) | open |
| QR4, QJ5 | [If the hosts restart as a customer changes its pair, the backbone loses that customer's live routes](former-pair-forgets-a-customer-too-early.md) | open |
| R1 | [One peer that kept flapping stopped all of a sandbox's updates, withdrawals and flushes](update-storm.md) | fixed |
| R2 | [A dead reflector's stale routes outvoted the living one, and kept a dead route for 240 s](dead-reflector.md) | fixed |
| R4 | [A customer at 42% of its memory limit lost a session when a router connected](feed-index-charged-to-customer.md) | fixed |
| R5 | [Limits closed the wrong session, and left the culprit up](limit-blames-wrong-session.md) | fixed |
| R6, M8 | [A router that kept asking for a refresh, or read slowly, kept the old export policy for ever](repeated-refresh.md) | fixed |
| R7, F7 | [Next hops were not judged again when a circuit's subnets changed](renumbered-circuit.md) | fixed |
| R8 | [A reflector that restarted late was sent End-of-RIB before any route](early-end-of-rib.md) | fixed |
| R10 | [One absent neighbour made a second crash drop live routes](absent-neighbour-dates-crash.md) | fixed |
| R11 | [A full host closed an old session that had never been quiet for 5 s](old-session-on-full-host.md) | fixed |
| R20 | [The router on a circuit that was removed was not told, and kept the routes for 105 s](removed-circuit-says-nothing.md) | fixed |
| R21 | [A family whose only address on the circuit was link-local was silently left out of the session](link-local-family-left-out.md) | fixed |
| R22 | [A neighbour that had broken a `max_prefix` with no retry came back with its config unchanged](no-retry-is-retried.md) | fixed |
| R25 | [A circuit that was removed within a second of another had only the rest of that second for its Cease](second-removed-circuit.md) | fixed |
| R26 | [Brief faults that recur keep a dead router's routes for ever](brief-faults-keep-a-dead-router.md) | fixed |
| R27 | [With GoBGP as reflector, a customer that leaves a VPN stays in its former partner's table](gobgp-keeps-a-route-that-lost-its-target.md) | fixed |
| R28 | [A partition from BIRD reflectors stops forwarding between sandboxes](partition-from-bird-stops-forwarding.md) | fixed |
| R29 | [A BIRD or GoBGP reflector that restarts while one sandbox is absent blacks out every VPN](restarted-reflector-waits-too-long.md) | fixed |
| R31 | [GoBGP sends every VPN's withdrawals to every sandbox](gobgp-floods-withdrawals.md) | open |
| R32 | [After a one-way partition from a BIRD reflector, or a pause of it, live routes were withdrawn for a second](notification-costs-routes-at-bird.md) | fixed |
| R40 | [A router with a minimum hold time refused every replacement for 80 s](minimum-hold-time-refuses-a-replacement.md) | fixed |
| R41 | [Stale routes stayed after their family was taken off the neighbour, or its AS was changed](stale-routes-outlive-their-config.md) | fixed |
| R42 | [A router with a minimum hold time over 15 s lacked Perch's routes while a replacement rebuilt](minimum-hold-time-loses-old-routes.md) | fixed |
| R43 | [After an earlier crash, a partition of over 30 s from every reflector withdrew live VPN routes for seconds as it healed](short-offer-outlasts-its-recovery.md) | fixed |
| RA1 | [A silent reflector keeps a failed office's routes for 113 s, and packets never take its backup line](silent-reflector-keeps-last-routes.md) | open |
| RA2 | [A peer that was shut down let a lost reflector outvote every withdrawal for 115 s](shut-down-peer-stops-the-cover.md) | fixed |
| RA3 | [A lost border's news stayed for 80 s, if its office then withdrew everything](lost-borders-news-outlives-its-rd.md) | fixed |
| RA5 | [With no host, widening `other_sandboxes` ended a customer's last routes to its whole VPN](wider-pool-ends-last-routes.md) | fixed |
| RA6 | [A recovery deleted a running pair of borders that had been made anew since the backup](recovery-deletes-a-remade-pair.md) | fixed |
| RB1 | [A customer's own route around 192.0.0.8 made it drop all that came by a drained Internet gateway](own-route-hides-a-drained-gateway.md) | fixed |
| RB3 | [A static summary is withdrawn for a moment when one revision turns it into an aggregate](static-summary-flaps-as-it-becomes-an-aggregate.md) | open |
| RB4 | [A customer that imports only IPv4 drops all that comes by an Internet gateway which is drained only in IPv4](gateway-drained-in-one-family-is-unknown.md) | open |
| RC1, RV1, RV4, RV17 | [A replacement wrote the paths that it had so far over the gate's last routes](replacement-overwrites-last-routes.md) | fixed |
| RC5 | [Large communities that begin with 0 vanish between a customer's offices, and nothing says so](large-community.md) | fixed |
| RC6 | [Stopping a gate in an orderly way during a recovery blackholes the last routes, though killing it does not](stopping-gate-drops-last-routes.md) | fixed |
| RE5 | [New customers waited up to a minute for routes that the border held](dead-targets-fill-a-table.md) | fixed |
| RF2 | [One border's loss can cut off branches that reach each other through a head office, for a second or two](lost-border-pauses-transit.md) | fixed |
| RF3 | [Turning RPKI on withdrew valid routes, if it had been turned off after its data expired](rpki-remembers-expired-data.md) | fixed |
| RG3 | [A lost reflector took a PE's live routes with it, if the other reflector had ever carried that RD](lost-reflector-takes-live-routes.md) | fixed |
| RT1, RT7 | [Floating routes at two PEs flapped for ever, or never gave way to the Internet](floating-routes-flap-or-never-yield.md) | fixed |
| RT2 | [Routes beyond `max_prefix` are advertised, and cut another office off](prefix-limit-leaks.md) | fixed |
| RT3 | [An IPv6 loopback on a link-local circuit makes the router drop every route](loopback-becomes-the-next-hop.md) | fixed |
| RT4 | [A router found dead kept its traffic if the backup was at another PE](silent-router-beats-a-far-backup.md) | fixed |
| RT5 | [A next hop that can send but not receive keeps its traffic](deaf-next-hop-stays-alive.md) | fixed |
| RT6 | [A revision's export rules are applied to routes imported under the last one](half-applied-revision.md) | fixed |
| RT8 | [A router that sends Perch's routes back is shut out by `max_prefix` when other offices grow](own-routes-trip-the-prefix-limit.md) | fixed |
| RT9 | [Any walk of a table dropped the packets that it passed on between PEs](walk-stops-transit.md) | fixed |
| RT10 | [`local_as` on one of an office's two lines hides an AS loop](local-as-hides-a-loop.md) | fixed |
| RV2 | [If one peer of the borders is down, a second restart 90 s after the first withdraws all of the site's routes from the backbone](second-restart-of-the-borders.md) | fixed |
| RV3 | [As a partition of 30 s heals, the other site withdraws tens of thousands of live routes that it had kept throughout](border-is-empty-after-a-partition.md) | fixed |
| RV5 | [A replacement withdraws the live routes of a site whose hosts are rebooting, after 9 s](replacement-filters-a-restarting-site.md) | fixed |
| RV7 | [During a recovery, packets over a circuit's MTU get "net unreachable", and `perch trace` denies routes that forward](large-packets-have-no-last-routes.md) | fixed |
| RV8 | [A router keeps a dead route for 142 s, if its own sandbox is replaced just before the withdrawal](second-office-prolongs-a-dead-route.md) | fixed |
| RV9 | [When a site with an Internet gateway loses power, other sites send part of their Internet traffic to it for 85 s](dead-gateway-keeps-its-specifics.md) | fixed |
| RV10 | [A dead reflector's routes stay for 165 s if the borders restart meanwhile](lost-peers-routes-get-a-second-115-s.md) | fixed |
| RV12 | [A dead reflector outvotes the withdrawals of a living one for 112 s, if that one has no graceful restart](reflector-without-graceful-restart.md) | fixed |
| RV13 | [As a long cut from the reflector heals, the first site that is back withdraws the live routes of the others](border-waits-for-no-late-site.md) | fixed |
| RV14 | [If border A restarts with a customer, its live routes go after 25 s, not 70](restarted-borders-routes-go-at-once.md) | fixed |
| RV15 | [With no host a removed route forwards and a new station is dark](config-and-stations-with-no-host.md) | fixed |
| RV16 | [One host's crash resets a session of every customer, if a border's shadow is behind](borders-shadow-is-behind.md) | open |
| RW1 | [A dead route can outlast 120 s, if its sender is lost while it tells a peer that was cut off or is slow](sender-lost-while-it-tells-a-peer.md) | open |
| RW2 | [A border that was replaced twice withdrew live routes, though every peer had had End-of-RIB in between](told-border-is-dated-by-its-first-fault.md) | fixed |
| RW3 | [A sandbox that returned from a cut dropped live routes, if it was back first with a border that had lost their site](sandbox-back-with-one-border-drops-the-others-routes.md) | fixed |
| SG4 | [A renamed tenant drops out of the terms that matched it by a pattern](renamed-tenant-leaves-a-pattern.md) | fixed |
| SG5 | [Damage to a host's RPKI file can put off its expiry](damaged-rpki-file-never-expires.md) | fixed |
| SG7 | [A tenant's name that came by an ASBR escaped what a policy sets on unnamed routes](forged-name-gains-a-preference.md) | fixed |
| ST12 | [Two sites' borders get the same addresses, and `perch check` says that nothing collides](borders-collide-between-sites.md) | fixed |
| SX5, SX6 | [A first table, or a refresh, could have another revision's tags](first-table-has-old-tags.md) | fixed |
| SX7 | [A reflector that was drained by any preference but 0 sent packets to the standby site](one-reflectors-change-hides-the-other.md) | fixed |
| T1 | [A route of a crashed sandbox could live for 225 s if the last reflector died while it held that route as stale](last-reflector.md) | fixed |
| T2 | [After a resumption and then an overdue restart, every new session was reset at once](sessions-reset-after-overdue-restart.md) | fixed |
| T10 | [With an absent neighbour, a second crash that left no copy had the peers drop live routes until they were sent again](absent-neighbour-and-no-copy.md) | fixed |
| T11 | [A sandbox that had never heard a PE of another site did not find out that it was dead](pe-never-heard.md) | fixed |
| T14 | [With no copy left, not even a reserve, packets are dropped while the replacement rebuilds](no-reserve-drops-packets.md) | fixed |
| T16 | [With owner and shadow lost together, nothing forwards until the leader has named a replacement](gap-before-the-replacement.md) | fixed |
| TP2 | [A recovery from a backup that was older than a pair of borders withdrew its customers' routes](recovery-deletes-a-pair-under-its-customers.md) | fixed |
| U11 | [BFD could fall before a link that lost most of its packets was given up](heavy-loss-outruns-bfd.md) | fixed |
| V6 | [A stalled BMP collector reset a customer's BGP session](collector-charged-to-customer.md) | fixed |
| V25 | [Packets were not sent on to another PE during the first flush after a config](first-flush-stops-transit.md) | fixed |
| VA5 | [A gateway on 0.2.0 whose policy removes all communities announces 192.0.0.8/32 to its upstream](earlier-gateway-announces-the-dummy-route.md) | fixed |
| VB1 | [Two applies in quick succession can briefly send routes that each revision forbids](two-revisions-leak-routes.md) | fixed |
| VB2 | [A silent router's route flaps if a neighbour with `allowas_in` echoes it at another PE](echo-of-a-silent-route-flaps.md) | fixed |
| VB2b | [A silent router's route flaps if a neighbour with `allowas_in` echoes it at the same PE](echo-beats-a-silent-router-at-its-own-pe.md) | fixed |
| VE4 | [A silent router's route is withdrawn for a moment if a neighbour with `allowas_in` has echoed it at another PE](old-echo-beats-a-silent-route.md) | fixed |
| VP1 | [Renaming a tenant withdrew its VPN's live routes](renaming-withdraws-live-routes.md) | fixed |
| W2 | [FRR 8.4, on the config that we print, never sent a sandbox a backup route that had come back](frr-suppresses-a-route.md) | fixed |
| W3 | [A route from before a crash could live for 195 s if the last reflector died while the replacement was recovering](last-reflector-in-a-recovery.md) | fixed |
| W5 | [If the backbone drops probes, a living sandbox is taken for dead for 112 s](core-that-drops-probes.md) | fixed |
| WI2 | [A node could read an unhurried datagram and a hurried one in the wrong order](fabric-port-reorders-its-two-sockets.md) | fixed |
| XC1 | [In a recovery, a neighbour that was never up kept another router's LAN from its backup](idle-neighbour-freezes-routes.md) | fixed |
| XC2 | [In a recovery, a slow router's unused path held packets to a PE that had withdrawn the prefix](slow-backup-freezes-a-backbone-route.md) | fixed |
| XC3 | [A station whose MAC changed while the hosts were down stayed dark for up to 12 s more](replacement-inherits-a-stale-mac.md) | fixed |
| XC4 | [After the loss of both hosts, a BGP route by a dead third party takes the traffic from its backup for 4 s](dead-bgp-next-hop-returns.md) | fixed |
| XC5 | [In a recovery, disabling one neighbour ends the IPv6 last routes of another router on its circuit](disabling-a-neighbour-ends-anothers-ipv6.md) | fixed |
| XC6 | [In a recovery, a floating discard route beat a live BGP route](floating-last-route-beats-a-live-one.md) | fixed |
| XC7 | [Halfway through an upgrade, a replacement wrote a floating route over a last route](floating-route-reaches-an-earlier-gate.md) | fixed |
| XD1 | [A route that one border changed and then lost was gone for two minutes, though the other had it](healthy-borders-routes-stay-hidden.md) | fixed |
| XD2 | [A border that had missed one brief route was not enough when the other lost its reflector](faster-border-is-taken-to-lag.md) | fixed |
| XD3 | [The slower border sent packets back to a PE that a route had left](route-goes-back-to-its-old-pe.md) | fixed |
| XD4 | [A route that was held back when its sandbox moved to the last release never arrived](way-back-keeps-a-route-filtered.md) | fixed |
| XD5 | [A lost hub's dead routes stayed for up to a minute](hubs-dead-routes-go-slowly.md) | fixed |
| XD6 | [A route went back if a border lagged by over 10 s](route-goes-back-after-a-long-lag.md) | fixed |
| XD6b | [A route can go back once if one border lags and the other fails](route-goes-back-when-the-faster-border-is-lost.md) | open |
| XD6c | [If one reflector alone moved a route to a PE that then died, packets went there for up to 110 s](withdrawn-copy-outlives-its-pe.md) | fixed |
| XD6d | [A withdrawn route can stay in use for 110 s while one border lags](withdrawn-copy-stands-in.md) | open |
| XD7 | [The loss of a hub with a target for each spoke takes a border's host long steps](lost-hub-takes-long-steps.md) | fixed |
| XE2 | [A DHCP reply that left by a data centre's backup exit was dropped](dhcp-reply-by-the-backup-exit.md) | fixed |
| XF2 | [Draining one border's reflector sent a customer's packets to its standby site](drained-reflector-picks-the-standby.md) | fixed |
| YA1 | [A shadow of the last release refuses border B while a client has been lost for 25 s](older-shadow-refuses-confined-routes.md) | fixed |
| YA2 | [A customer with the RD of another vendor's PE hid that PE's route from another tenant](shared-rd-hides-another-pes-route.md) | fixed |
| YA3 | [With a low budget, a border held back a customer's routes minutes after it had recovered](border-paces-for-ever.md) | fixed |
| YA4 | [A dead site's routes stayed for 77 s though BFD to it had failed](dead-site-draws-traffic-despite-bfd.md) | fixed |
| YC1 | [A drain of the only gateway with IPv6 ended IPv6 for a customer with a default route of its own](drain-ends-the-only-ipv6.md) | fixed |
| YC2 | [A policy that accepts `unverified` by name filtered every route on a site without caches](policy-that-accepts-unverified.md) | fixed |
| YC3 | [Long packets from a drained gateway got no too-big message if the customer had a default route of its own](no-too-big-by-a-drained-gateway.md) | fixed |
| YC4 | [A gateway whose import policy removes all communities announced 192.0.0.8/32 upstream](dummy-route-reaches-the-upstream.md) | fixed |
| YD2 | [A customer with the RD of another vendor's PE hid that PE's route from another tenant, if its own was the better](customer-first-hides-another-pe.md) | fixed |
| YF1 | [Disabling a circuit deprecated its hosts' IPv6 addresses, though a second router served the LAN](other-routers-subnet-is-taken-back.md) | fixed |
| YF2 | [After `bfd` is taken off a neighbour but not off its router, an outage of 5 s still resets the session once](bfd-that-is-off-resets.md) | fixed |
| YF3 | [Going back to 0.2.0 resets a session whose `bfd` was taken off the neighbour but not off its router](rollback-after-bfd-is-taken-off.md) | obsolete |
| Z4 | [A packet that waited for its neighbour at a stalled owner could leave twice if the gate changed meanwhile](reclaimed-waiting-packet-leaves-twice.md) | fixed |
| Z23 | [A flood in transit took its sender's sessions with it, on a circuit of over four addresses](transit-flood-and-many-addresses.md) | fixed |
| Z30 | [Replies that had been overtaken lost a sound path for seconds](overtaken-replies-lose-a-path.md) | fixed |
| Z31 | [A stand-in sent no ICMP errors](stand-in-sends-no-errors.md) | fixed |
| Z37 | [A router that was removed together with its switch was not told](removed-switch-says-nothing.md) | fixed |
| Z72 | [A file from before the site was deleted brought it back](stale-file-brings-the-site-back.md) | fixed |
| ZA3 | [A customer in a joined site with the RD of another vendor's PE hides that PE's route from another tenant](other-sites-customer-hides-another-pe.md) | open |

## The status, a counter or a command's answer is wrong

| ids | bug | state |
| --- | --- | --- |
| A12 | [`perch` gave up after one try if it had itself been stopped meanwhile](cli-gives-up-after-its-own-stall.md) | fixed |
| A36 | [`--check` passed what a trial would refuse, so an apply to several sites stopped half way](check-passes-during-a-trial.md) | fixed |
| A37 | [With a fleet file, the commands that `perch` advised for one site failed as printed](advice-lacks-its-site.md) | fixed |
| A38 | [`perch delete` said that a running controller or customer did not exist](running-things-said-not-to-exist.md) | fixed |
| A45 | [A drain of an I/O node was called safe although the standby that replaced it was dead](new-standby-dies-in-a-drain.md) | fixed |
| A46 | [Customers whose nodes all lost power during a move were shown as serving](serving-in-a-dead-handover.md) | fixed |
| A49 | [`perch replace-controller` asked one site whether another's controller was down](replacement-asks-another-site.md) | fixed |
| A74 | [A rollback that was stored already was called in effect at once](repeated-rollback-does-not-wait.md) | fixed |
| AP1 | [A leader of the last release called the repeat of a stored change invalid](repeat-under-the-last-release.md) | fixed |
| AP6 | [A site that never had a customer told its fleet to restore it](empty-site-blocks-the-fleet.md) | fixed |
| B17 | [A leader that has just been cut off shows repairs that it never makes](totals-before-the-commit.md) | fixed |
| B19 | [The status is refused for a second after the leader is lost](status-refused-as-the-leader-goes.md) | fixed |
| B43 | [BMP kept the routes of an import target that had been removed](bmp-keeps-a-removed-target.md) | fixed |
| B44 | [`perch show circuits` lacked the packets that a stand-in had handled](stand-in-is-not-counted.md) | fixed |
| BD18 | [`perch explain` and `show routes --advertised` give the wrong targets for a gateway, and leave out a public prefix's export](internet-routes-are-shown-wrongly.md) | fixed |
| BD19 | [Behind borders, another PE's route with two labels or an IPv6 next hop is listed nowhere](unusable-routes-vanish-at-a-border.md) | fixed |
| BD20 | [An almost empty border that has every route is said to have dropped some, with advice to raise its memory](border-is-said-to-lack-routes.md) | fixed |
| CN4 | [`perch diff` showed BFD going off as it showed a return to its defaults](diff-hides-bfd-going-off.md) | fixed |
| CN5 | [A peer's counters fell under one `discontinuity_id`](peer-counters-fall-unmarked.md) | fixed |
| CN6 | [A circuit that took over another's name was billed twice](renamed-circuit-is-billed-twice.md) | fixed |
| CN7 | [A BMP collector kept the routes of a subnet that was removed](collector-keeps-dropped-routes.md) | fixed |
| CT11 | [For a narrow path, `perch trace` shows the configured MTU, and the status advises a tagged circuit the `mtu` that it already has](narrow-path-is-told-wrongly.md) | fixed |
| CT14 | [`perch ping` says that a live host across the VPN does not answer, if a circuit is numbered from 169.254.0.0/16](ping-from-a-link-local-address.md) | fixed |
| D11 | [The event of a move often lacked its pause](move-without-its-pause.md) | fixed |
| DR3 | [Disabled circuits are still probed, and the status calls them faults](disabled-circuits-at-the-leader.md) | fixed |
| DU8 | [No alert fired when hosts lost their RPKI caches or data](no-alert-for-rpki.md) | fixed |
| F12d | [An edit of a backup outlasts a rollback to before the restore](edited-backup-and-rollback.md) | fixed |
| F31 | [The site was healthy while a switch had never answered, or had not followed a move](healthy-with-a-useless-switch.md) | fixed |
| F33 | [A circuit's byte counter fell when a host crashed](counters-go-backwards.md) | fixed |
| F34 | [Builds that could not work together looked alike, and the site looked healthy](builds-identify-alike.md) | fixed |
| F35b | [A peer's last error had no time and outlived its cause, and its BFD had no state](stale-last-error.md) | fixed |
| F36 | [A site was called healthy with no host, or with none of its customers protected](healthy-with-nobody-protected.md) | fixed |
| F37 | [Nodes without a rack were taken to fail apart, and nothing said so](no-rack-is-taken-for-its-own.md) | fixed |
| G371 | [An I/O node was called safe to switch off while a switch still sent a customer's packets to it](drained-while-a-switch-still-sends-there.md) | fixed |
| G394 | [The status says healthy while the borders drop routes for lack of memory](full-border-is-called-healthy.md) | fixed |
| G433 | [A circuit named core shared its series with the backbone](circuit-named-core.md) | fixed |
| G452 | [A switch that lost probes for every I/O node left its customers unprotected](shared-loss-unprotects-everybody.md) | fixed |
| G550 | [A session that border B restarts by itself is shown as timed out](renewed-session-is-blamed-on-the-path.md) | fixed |
| G616 | [A customer whose owner is cut off from its gate is shown with all its sessions established](down-customer-shows-its-sessions.md) | fixed |
| G623 | [A controller could crash as it stopped](store-frees-its-alarm-too-soon.md) | fixed |
| GD20 | [`perch trace` said that a packet from the Internet is forwarded to a private address](trace-from-the-internet.md) | fixed |
| GD22 | [`perch apply -m "neues Büro"` was refused as too long](comment-beyond-ascii.md) | fixed |
| GK1 | [A customer whose table had left the kernel was forwarded far more slowly, and the status said `healthy`](table-beyond-the-kernel-goes-unseen.md) | fixed |
| GK3 | [A deleted customer leaves the scrape early if its gate and the leader both restart](patch-forgets-a-deleted-customers-counts.md) | fixed |
| GK4 | [Counters started from zero if gate and leader were lost when the standby had not heard the gate for a second](unheard-gate-and-leader-lose-the-counts.md) | fixed |
| GK4b | [Counters start from zero if gate and leader are lost when the standby has not heard the gate since a move](move-in-a-cut-loses-the-counts.md) | open |
| GK4c | [Beside a silent standby, a scrape could wait 2 s on every page](scrape-waits-on-every-page.md) | fixed |
| GT7, PB7 | [After its uplink device is made again, an I/O node forwards on its one thread, while `perch nodes` says `tc` and the site is healthy](uplink-made-again.md) | fixed |
| GT9 | [A customer whose gate and owner are cut off from the controllers forwards and routes, but is shown as `down`, and so is the site](served-customer-is-called-down.md) | fixed |
| H5 | [`perch trace` says "forwarded" of a packet that is too big for the gate's path](trace-ignores-path-mtu.md) | fixed |
| H6 | [One customer's route target makes `perch reflector-config` refuse the whole site](one-target-refuses-reflector-config.md) | fixed |
| H8b | [A switch's brief loss for every node was held against one](brief-loss-is-held-against-one-node.md) | fixed |
| H22 | [A sound link to a restarted I/O node was called lossy for good](gone-counts-as-loss.md) | fixed |
| H23 | [A path whose routers were all far away was never `up`](far-routers.md) | fixed |
| K6, N4 | [A drain moved customers onto a narrow or untested path, and said "safe to switch off"](drain-onto-narrow-path.md) | fixed |
| K12 | [The status hides that one rack's loss would leave customers down](shared-rack-hidden.md) | fixed |
| K16, N13, Q13 | [A shadow that its owner cannot reach is called in step for 2 s, and then kept for a minute](shadow-cut-off-from-owner.md) | fixed |
| K17, N11, Q14 | [The site is "healthy" with every session to the backbone down](healthy-without-sessions.md) | fixed |
| K18 | [An election turned a drain's lost sessions into "safe to switch off"](election-forgets-lost-sessions.md) | fixed |
| KN5 | [A gate's crash loses the bytes that were counted since the last scrape](gates-crash-loses-billed-bytes.md) | fixed |
| KN7 | [After a leader's crash, events that a client has read are gone, and their numbers are used again](event-numbers-are-given-out-again.md) | fixed |
| KN21b | [`apply --wait` said "in effect" before a border had asked for a new customer's routes](in-effect-before-a-refresh.md) | fixed |
| KN26 | [A site was `healthy` while a switch flooded to no I/O node at all](empty-flood-list-is-healthy.md) | fixed |
| KN31 | [The audit log records a clear as done, though it never happened](audit-log-has-a-clear-that-never-was.md) | fixed |
| L3 | [The bound on a config's cost refused a hub with 500 sessions, and other config that the documents allow](large-config-refused.md) | fixed |
| ME1, ME1b | [A replaced gate stayed in its term if its owner had ended, and was a standby without a table](replaced-gate-stays-in-its-term.md) | fixed |
| N5 | [A shadow that has been dead for minutes is called in step, and is never replaced](dead-shadow-called-in-step.md) | fixed |
| N7 | [`perch patch` refilled a host that somebody had just been told was safe to switch off](patch-undrains.md) | fixed |
| N9, Q8 | [A drain took every customer's last standby, and said "safe to switch off"](drain-takes-last-standby.md) | fixed |
| N10 | [A shadow in a solo on its owner's own machine counted as protection](shadow-on-owners-machine.md) | fixed |
| N17 | [Three alerts could not fire for their faults](alerts-that-cannot-fire.md) | fixed |
| O3 | [A shadow that is far behind is called in step](lagging-shadow-called-in-step.md) | fixed |
| O7 | [A cut between a gate and its standby was invisible, and a lost uplink was then an outage](gate-cut-from-standby.md) | fixed |
| O10 | [For 825 ms after a failover a protected customer's shadow could not be promoted](unprotected-after-failover.md) | fixed |
| OP5 | [`perch incidents` says that no customer has felt a fault, while customers are down and wait for a fence](incidents-lack-waiting-customers.md) | fixed |
| OP6 | [No alert fires when both borders have lost all their sessions to the backbone](no-alert-for-border-peers.md) | fixed |
| OP8 | [A patch's report left resets out, or blamed the wrong party](closing-report.md) | fixed |
| OP9 | [`perch trace` says "policer: pass" and "forwarded" while the policer drops over 99% of such packets](trace-and-policer.md) | fixed |
| OP10, RC3 | [An incident in which a customer lost every session later reads "failed_over, 0 sessions lost"](incidents-forget.md) | fixed |
| OP11 | [`perch incidents` calls ten seconds with no gate a failover, and dates a long outage by its end](incidents-misstate-outages.md) | fixed |
| OP12, RC4 | [`perch events --follow` drops events without a word if its reader pauses during a drain](follow-drops-events.md) | fixed |
| OP13 | [A node that was "safe to switch off" has a `blocked` drain once it is off, and the status advises `perch undrain`](drained-and-switched-off.md) | fixed |
| OP15 | [`perch incidents` fails during an election, and calls the site unreachable](incidents-in-an-election.md) | fixed |
| OW1 | [A patch's worst interruption lacked the moves of gates, and handovers that were called off](worst-interruption-lacks-gates-moves.md) | fixed |
| OW7, OW8 | [A patch's report left out skipped nodes, handovers and moves](patch-report-says-too-little.md) | fixed |
| P1 | [A drain is "done" though it has moved a customer to where its standby cannot reach it](drain-strands-standby.md) | fixed |
| P2 | [A shadow that answers just in time is called protection, though a change of gate would wait for it too long](distant-shadow-called-protection.md) | fixed |
| P3 | [With one undrained I/O node, customers were called protected though that node's loss would reset them](lone-gate-called-protection.md) | fixed |
| P5 | [An I/O node is called drained though its customers' new gate has lost a switch that it reaches](drained-though-new-gate-lost-a-switch.md) | fixed |
| P6 | [An election made a site "healthy" whose routers had not returned after a start from config](election-forgets-fallen-routers.md) | fixed |
| P9 | [A drain that BFD allowed no handover did not say so within two minutes](bfd-blocks-a-drain-unsaid.md) | fixed |
| P14 | [The drain of a move's target did not name BFD as what blocked it](bfd-blocks-a-targets-drain.md) | fixed |
| PC2 | [Lowering `core.mtu` left the BMP collector without routes for seconds](lower-core-mtu-empties-the-collector.md) | fixed |
| PC3 | [`perch events --follow` passes over a session that ends just after the leader has died](follower-misses-a-session-after-a-leaders-death.md) | fixed |
| PE5 | [In a fleet, `perch patch --skip host-1` left out the healthy host-1 of every other site too](skip-leaves-out-every-sites-node.md) | fixed |
| PF1 | [Resets that come of a stall of all hosts are put down to the path](stall-is-blamed-on-the-path.md) | fixed |
| PF2 | [Just after a recovery's restore, running customers were listed as `starting` at epoch 0](restore-shows-customers-as-starting.md) | fixed |
| PF3 | [`perch apply --wait` said "in effect" while the UPDATE still waited at the owner](in-effect-before-it-is-sent.md) | fixed |
| PT3 | [If gate and owner stall and only the owner returns, the outage is recorded as a short failover](outage-is-recorded-as-a-short-failover.md) | fixed |
| PX1e | [The status does not name a core gateway that sessions and flows have gone around](status-names-no-half-dead-gateway.md) | fixed |
| PX2b | [A site was `healthy` while its sessions were reset every 9 s](flapping-session-is-healthy.md) | fixed |
| PX8 | [`perch nodes` said `tc` while an earlier filter sent every packet to the socket](earlier-tc-filter.md) | fixed |
| PX8b, PX8c | [An earlier tc filter that takes only some packets away from the fast path went unseen](filter-takes-some-switches-from-the-kernel.md) | fixed |
| Q12, N16b | [A deleted customer goes on forwarding, and neither `--wait` nor the status says so](deletion-not-in-effect.md) | fixed |
| QC6, QP7 | [The status is healthy though all of an ASBR's routes have a reserved label](status-misses-an-asbrs-reserved-label.md) | open |
| QC7 | [BMP reports an ASBR's routes under an RD of no defined type](bmp-has-an-rd-that-nobody-announced.md) | open |
| QC10 | [A border lists routes as advertised that it does not send the ASBR](border-lists-routes-that-an-asbr-is-not-sent.md) | open |
| QD20 | [A change of pair that cannot end is not reported](stuck-change-of-pair-is-not-reported.md) | open |
| QK1 | [The loss of a starved gate leaves 3 s of delivered packets unbilled](starved-gate-loses-seconds-of-counts.md) | open |
| QK2 | [A gate's stall is missing from `perch incidents`, though a customer lost all its packets](outage-of-a-starved-gate-is-no-incident.md) | open |
| QO6 | [A folder of files that `perch get` had just printed was refused as out of date](fresh-files-conflict-together.md) | fixed |
| QO10 | [`perch find` missed the descriptions of policies, prefix lists and ACLs](find-misses-descriptions.md) | fixed |
| QO14 | [Under a leader of 0.2.1, `history --customer` and `find` answered wrongly](earlier-leader-overlooks-a-question.md) | fixed |
| QW1 | [The status called a stopped patch running, and advised an undrain that was refused](stopped-patch-advises-a-refused-undrain.md) | fixed |
| QW2 | [A mistyped filter of events looked like a quiet site](mistyped-filter-finds-no-events.md) | fixed |
| QW3 | [To an expired token, the page showed a site without customers](expired-token-sees-an-empty-site.md) | fixed |
| QW4 | [A customer whose circuits were all disabled was shown as serving](disabled-customer-is-called-serving.md) | fixed |
| QW5 | [The page did not say that counts may lack packets](page-hides-a-gap-in-counts.md) | fixed |
| QW6 | [On a phone, an event's age was broken within its number](age-is-broken-on-a-phone.md) | fixed |
| QW7 | [The search did not find a circuit's name, though its box offers that](search-misses-circuits-names.md) | fixed |
| QW8 | [Five lesser faults of the page](lesser-faults-of-the-page.md) | fixed |
| R9 | [A revision was reported in effect before its withdrawals had been sent](in-effect-before-withdrawals.md) | fixed |
| R23 | [In a recovery a change was called in effect while the peers kept the old routes for 72 s more](in-effect-in-a-recovery.md) | fixed |
| RB2 | [A BMP collector keeps a withdrawn route for as long as its connection lasts](collector-keeps-a-withdrawn-route.md) | open |
| RC2 | [Two minutes after a crash, `perch incidents` shows a second incident and an outage of 120 s that never happened](incidents.md) | fixed |
| RC7 | [A gate that loses its path to a switch and hands over is said to have "fallen silent"](cause-of-a-failover.md) | fixed |
| RC10 | [A cut-off leader told of revisions and repairs that were never stored](uncommitted-events.md) | fixed |
| RD4 | [After a recovery, deleting a customer again erased the counts of its first deletion](second-deletion-erases-counts.md) | fixed |
| RD5 | [A key that was given twice under `<<` was accepted](repeated-key-under-a-merge-key.md) | fixed |
| RD7 | [After a recovery, `drain --dry-run` says that a node can be drained, and the drain is blocked](dry-run-ignores-a-recovery.md) | open |
| RD8 | [After a recovery, a deleted customer's counts end when the nodes next restart](recovery-does-not-store-deleted-counts.md) | open |
| RD9 | [A site that awaits its restore answers a scrape with no customers, and says that none is missing](blank-sites-scrape-misses-nobody.md) | open |
| RF4 | [Upgrading the controller shrank the outage of a customer that had lost both hosts](upgrade-shrinks-an-outage.md) | fixed |
| RG4 | [No pattern can cover more than 63 renamed tenants](pattern-of-renamed-tenants-is-refused.md) | open |
| SG6 | [A renamed tenant is refused its own target, once a partner has left it](renamed-tenant-cannot-grow.md) | fixed |
| ST5 | [A diff got HTTP 500 when `bfd` became `false` over a template](diff-of-bfd-false.md) | fixed |
| ST6 | [A provisioner's token is told that a customer is `protected` by a shadow that had stopped before the request](provisioner-reads-old-reports.md) | fixed |
| ST7 | [The export counted the borders as customers](export-counts-borders.md) | fixed |
| ST10 | [A repeated `apply --prune --wait` said "in effect" too early](repeated-prune-does-not-wait.md) | fixed |
| ST11 | [`perch events` shows nothing for the whole fleet while one site still runs 0.1.0](events-in-a-mixed-fleet.md) | fixed |
| SX4 | [A gate's loss cost seconds of billed packets, and more with no leader](lost-gate-loses-seconds-of-billing.md) | fixed |
| SX4b | [A customer that is deleted as its gate is lost is not billed for its last packets](deleted-as-its-gate-is-lost.md) | fixed |
| SX12 | [Just after a restore, running customers were listed as `unplaced` at epoch 0](restored-customers-are-unplaced.md) | fixed |
| SX13 | [A change of config lost billed packets](config-change-loses-billed-packets.md) | fixed |
| T15 | [A shadow counted as protection before it had acknowledged anything, so a drain could end too soon](shadow-trusted-before-first-ack.md) | fixed |
| TT1, TT2 | [A patch's worst interruption lacked the leader's wave, and could be one of an earlier night](worst-interruption-of-another-night.md) | fixed |
| U15 | [The advice to wait for a drain again drops `--unprotected`](advice-to-wait-drops-unprotected.md) | fixed |
| U17 | [A patch said that all nodes were patched, and ran no command](kept-log-skips-a-patch.md) | fixed |
| UX1 | [A site was `healthy` while another PE refused every packet](refused-tunnels-are-healthy.md) | fixed |
| UX3 | [A patch that got SIGTERM left nodes drained, with `healthy` and no report](stopped-patch-is-healthy.md) | fixed |
| UX10 | [A session that its router closed at once was blamed on Perch, and made an incident](new-session-blamed-on-perch.md) | fixed |
| V1 | [Patching turned a dead switch into "healthy"](patch-forgets-dead-switch.md) | fixed |
| V4 | [A router could hide any route from BMP](route-hidden-from-bmp.md) | fixed |
| V5 | [BMP stalled for good on a narrow core, and a dead collector was "in step"](bmp-stalls.md) | fixed |
| V7 | [`perch capture` said "0 missed" after missing nearly all](capture-misses-uncounted.md) | fixed |
| V8 | [The count of session resets missed the worst ones](resets-not-counted.md) | fixed |
| V9 | [A BMP collector kept a deleted customer's table](bmp-keeps-deleted-customer.md) | fixed |
| V10 | [`perch show routes` dropped and repeated paths while the best path changed](listing-drops-paths.md) | fixed |
| V11 | [`perch diff` hid that BFD was turned on or off](diff-hides-bfd.md) | fixed |
| V20 | [Pages of `perch show neighbours` missed and repeated hosts that were there all along](neighbours-shift-between-pages.md) | fixed |
| V22 | [The docs said that taking BFD off a neighbour resets nothing](bfd-removal-resets.md) | fixed |
| VA3 | [A public prefix that is given up after a way back to 0.2.0 stays claimed](claim-outlives-the-way-back.md) | obsolete |
| VC2 | [A host that goes back to a slow RPKI cache raises no alert](slow-cache-raises-no-alert.md) | fixed |
| VF4 | [If gate, owner and shadow stalled and only the owner returned, the outage on record was too short](stall-of-three-is-recorded-as-short.md) | fixed |
| VP2 | [A renamed tenant was refused a target that its partner had given up](renamed-partner-is-refused-a-target.md) | fixed |
| WB1 | [The page says that a host which runs only a border "holds nothing"](borders-host-holds-nothing.md) | fixed |
| WB2 | [On the page, a drain that lost sessions is as green as one that is safe](drain-that-lost-sessions-is-green.md) | fixed |
| WB3 | [The page says "Refused" of an undrain that was done](undrain-is-called-refused.md) | fixed |
| WB4 | [The page says "No route matches" when the matches are on the next page](no-route-matches-on-an-empty-page.md) | fixed |
| WB5 | [Incidents leave out customers that lost their shadow](incidents-lack-lost-shadows.md) | fixed |
| WB6 | [A clear's message loses its accents, and the page does not say why a circuit was disabled](users-text-is-damaged-or-hidden.md) | fixed |
| WB7 | [A malformed address freezes the page as "healthy, live"](malformed-address-freezes-the-page.md) | fixed |
| WB8 | [The page says "no controller answers" while some do, and "Outcome unknown" of a dry run](page-blames-the-controllers.md) | fixed |
| WB9 | [The page's searches miss what is there, and its routes' selector can name the wrong view](page-searches-mislead.md) | fixed |
| WX1, WX2 | [The page drew a false spike, and misdated faults](page-draws-false-figures.md) | fixed |
| Z27 | [A customer was shown as protected for up to 0.9 s after its owner had gone on alone](protection-is-lost-before-the-leader-hears.md) | fixed |
| Z32 | [A state that took over 3 s to read could not be read at all](read-that-outlasts-its-call.md) | fixed |
| Z34 | [An I/O node that is missing from a switch's flood list passed the test of paths](node-missing-from-a-flood-list.md) | fixed |
| Z46 | [A drain was done the moment that the lost standby restarted](drain-done-as-standby-returns.md) | fixed |
| Z50 | [A site whose core gateways were all dead was called healthy](healthy-without-gateways.md) | fixed |
| Z51 | [Owner and shadow on two hosts of one machine were called protected](both-copies-on-one-machine.md) | fixed |
| Z52 | [A drain of a host was called safe although the host that replaced it was dead](drain-done-without-the-new-shadow.md) | fixed |
| Z53 | [A site whose host had closed a session for want of memory was called healthy](healthy-with-a-table-that-does-not-fit.md) | fixed |
| Z58 | [Just after an election, `perch replace-controller` took a running controller for down](running-controller-replaced-after-election.md) | fixed |
| Z60 | [A drain that leaves hosts on only one machine is called safe](drain-puts-both-copies-on-one-machine.md) | fixed |
| Z61 | [Held-back customers that were down waited for a fence that the status did not advise](hold-waits-for-an-unadvised-fence.md) | fixed |
| Z70 | [After an election in a site with no standbys, a drain was called safe although its successor was dead](drain-forgets-shadows-at-an-election.md) | fixed |
| Z73 | [The drain of a silent node stayed `draining` for ever, and never said why](drain-of-a-silent-node-never-says-why.md) | fixed |
| Z74 | [The drain of a silent host that ran a quarantined customer did not say why it waited](drain-of-a-silent-solo-host.md) | fixed |
| Z90 | [A drain that should have been blocked was called safe after a restart, an election or an easier drain](drain-keeps-an-easier-verdict.md) | fixed |
| Z91 | [The dry run of a drain that was blocked said that the host could be drained](dry-run-forgets-those-who-left.md) | fixed |
| Z92 | [Just after an undrain, a dry run could refuse a drain that would finish](dry-run-refuses-after-an-undrain.md) | fixed |
| ZD1 | [After a partition in which a customer lost no packet, `perch incidents` says that it was down](partition-is-recorded-as-an-outage.md) | fixed |
| ZD2 | [The last release's `perch status` exits 0 while an upgraded site has lost all its hosts and I/O nodes](dead-site-passes-monitors.md) | fixed |
| ZD3 | [An upgrade wipes the incident of a dead switch](upgrade-forgets-an-incident.md) | fixed |
| ZD4 | [The incident of a power cut is dated by its end if a shadow's host boots first](power-cut-is-dated-by-its-end.md) | fixed |
| ZD5 | [An outage that ends while no controller leads is recorded as lasting until one does](time-without-a-leader-counts-as-outage.md) | fixed |
| ZD6 | [A billing counter falls unmarked when a stalled gate takes over from a successor that died with the owner](counter-falls-with-no-mark.md) | fixed |
| ZD7 | [An outage in which gate and owner both fell silent and both came back was recorded only as lost protection](common-stall-leaves-no-incident.md) | fixed |
| ZD7b | [If a gate is cut off while its owner stalls, and both come back, no outage is on record](unheard-gate-leaves-no-outage.md) | fixed |
| ZF4 | [A circuit that a file shuts down is shown with the reason of an earlier `perch disable` that was undone](old-reason-of-a-circuit.md) | fixed |

## A drain or patch does not finish, or disturbs a customer

| ids | bug | state |
| --- | --- | --- |
| A41 | [An undrain by hand put customers on a host that a patch was about to restart](undrain-beside-a-patch.md) | fixed |
| A42 | [A patch that was started again left drained what the last one had drained](patch-started-again-leaves-drains.md) | fixed |
| A47 | [After a gate was moved by hand, a later drain left gate and owner in one rack for ever](chosen-gate-stays-for-ever.md) | fixed |
| A52 | [A patch that was finished with `--skip` kept its claim for good](finished-patch-keeps-claim.md) | fixed |
| A58 | [A resumed patch skipped a controller that was about to restart, and took the next](skipped-controller-yet-to-restart.md) | fixed |
| B10 | [`perch patch` stopped with nothing wrong, because the I/O node before had not yet tested its paths](patch-gives-up-at-once.md) | fixed |
| B12 | [A planned move took a customer onto a lossy link once the node at its end had restarted](restart-forgets-lossy-link.md) | fixed |
| C11 | [A patch stopped at a host that was alone on one of two machines](patch-rehearses-a-plain-drain.md) | fixed |
| C12 | [A resumed patch did not wait for the restart that an earlier command had asked for](resumed-patch-forgets-a-due-restart.md) | fixed |
| C13 | [A resumed patch did not wait for the restart of a host, an I/O node or a stalled controller](resumed-patch-misses-a-due-restart.md) | fixed |
| DL3c | [In a joined site, a lost customer stops the patch back to 0.2.1 for two minutes](lost-customer-holds-up-the-way-back.md) | fixed |
| G386 | [A gate that had just been moved to gave the customer straight back](new-gate-hands-straight-back.md) | fixed |
| G411 | [A busy customer lost packets for seconds after its gate had moved](busy-customer-stays-in-user-space.md) | fixed |
| G551 | [A patch stops if a customer is deleted meanwhile](deleted-customer-stops-a-patch.md) | fixed |
| G615 | [A drain stayed blocked for seconds after a narrow path had been mended](audit-convicts-a-drain-after-a-narrow-path.md) | fixed |
| G619 | [A border whose copy took over 20 s was copied again for ever, so its host could not be drained](slow-copy-of-a-border-never-ends.md) | fixed |
| G621 | [A customer that keeps its owner busy can hold up the drain of that host](endless-work-holds-up-a-drain.md) | fixed |
| G621b | [A busy border's move to a host that is very short of CPU does not end](segments-outrun-a-slow-target.md) | fixed |
| G622 | [Behind a switch that floods unicast, a gate's third move in quick succession could duplicate a packet](quick-moves-duplicate-flooded-frames.md) | fixed |
| I1 | [A move could give a customer an owner that could not reach its shadow](new-owner-cut-from-shadow.md) | fixed |
| I4 | [Packets that waited for a neighbour's answer were lost in a move](move-loses-waiting-packets.md) | fixed |
| K9, M14 | [One customer's churn, or a source that slows, held up a drain for ever](churn-holds-up-drain.md) | fixed |
| K13 | [One flooded frame makes a later move of the gate reset BFD](flooded-frame-resets-bfd.md) | fixed |
| KN16 | [An I/O node was "safe to switch off" while a switch whose stations do not answer still pointed at it](drained-while-a-quiet-switch-points-there.md) | fixed |
| KN16b | [A drain exits 0, and a patch goes on, while a silent switch may still point at the node](drain-ends-beside-an-untested-switch.md) | open |
| KN33 | [After an election, a drain's dry run misses a shortage at the day's peak](new-leader-forgets-the-peak.md) | fixed |
| L5, M20 | [A drain was blocked for room that did not exist, and only drains made room](drain-blocked-for-room.md) | fixed |
| LD6 | [A live upgrade resets sessions, and its drains do not finish, in a site of the brief's size](upgrade-stalls-a-borders-hosts.md) | obsolete |
| LK3 | [A host behind a narrow switch port lost its customers' shadows for good, and its drain never ended](narrow-port-stops-copies.md) | fixed |
| LK6 | [A drain moved a customer to an I/O node that had already found its own path lossy](drain-onto-a-path-known-as-lossy.md) | fixed |
| LS1 | [A gate's move is begun again and again while its table loads](slow-table-restarts-a-gates-move.md) | fixed |
| M6 | [One customer could hold up its gate's drain for ever, though other customers showed the paths to be sound](probe-answers-block-drain.md) | fixed |
| M15 | [Releases that behave differently made shadows useless, and a drain did not say so](releases-that-differ.md) | fixed |
| M18 | [A patch's claim lapsed while its command could still restart a node](late-patch-command.md) | fixed |
| N6 | [Drains and new shadows tried the same unreachable nodes for ever](unreachable-targets-retried.md) | fixed |
| N14 | [A `preferred_host` that could not be had kept a customer on a full host, or was tried for ever](preferred-host-traps-customer.md) | fixed |
| N18 | [Customers that waited for a fence kept others from a shadow](waiting-customers-hold-lanes.md) | fixed |
| NT1, NT2 | [A site of the brief's size cannot change its build live](large-border-cannot-change-build.md) | open |
| NT4 | [Every route of a site waits for seconds while its border's gate loads other tables](standbys-tables-hold-up-a-border.md) | fixed |
| O8, F6 | [A retried move lost up to 350 ms of a policed customer's packets](retried-move-and-policers.md) | fixed |
| O9, K14 | [A retried move reset BFD](retried-move-resets-bfd.md) | fixed |
| O14 | [A partition inside a handover stops a customer whose old nodes and peers are together](partition-inside-handover.md) | limit |
| O15 | [An owner's crash just after a gate's move reset every session](crash-after-gate-move.md) | fixed |
| O17 | [An old gate duplicated a second of traffic behind a switch that floods](old-gate-duplicates.md) | fixed |
| OP1 | [A patch by rack went on while the nodes that it had patched crashed](patch-by-rack-tolerates-its-own-crashes.md) | fixed |
| OP3 | [A patch overlooked session resets](patch-misses-resets.md) | fixed |
| OP4 | [A patch took a hub's silent router for one that chose its reset](patch-reads-one-page-of-peers.md) | fixed |
| OP7 | [A resumed patch left nodes on another build than it named](going-back-with-resume.md) | fixed |
| OP14 | [A new patch leaves an I/O node drained that the last one left so, until it has done every host](io-node-left-drained.md) | fixed |
| OW4, OW5, OW6 | [A patch died with its terminal, and a resume minded neither its window nor another site's check](patch-dies-with-its-terminal.md) | fixed |
| PC1 | [A drain could cut the borders off from their reflector, and say "safe to switch off"](path-to-a-borders-reflector-is-not-watched.md) | fixed |
| PF5 | [Behind a switch that floods unicast, an I/O node's drain is sometimes blocked](flooding-switch-blocks-a-drain.md) | fixed |
| PT2 | [A command that restarts `perchd` and then reboots makes a patch take two controllers down together](command-restarts-twice.md) | fixed |
| Q10 | [A gate's move blackholed a circuit whose switch had missed the announcements](switch-misses-new-gate.md) | fixed |
| QM6 | [A refill of a border's host is undone every second, and `perch refill` can run until its timeout](refill-of-a-borders-host-is-undone.md) | open |
| QO2, RE6 | [A resumed patch took a wave in one site while another repeated its failed check](resume-spreads-a-failed-patch.md) | fixed |
| QO3 | [`--resume --only io` forgot a failed check, and called the patch finished](resume-for-another-role-forgets.md) | fixed |
| QO12 | [With `--timeout 0`, a patch began a wave in the last seconds of its window](endless-timeout-fits-any-window.md) | fixed |
| QO13 | [With over 128 `borders.peers`, the way back to 0.2.1 stopped half way](way-back-with-many-border-peers.md) | fixed |
| R3 | [A drain reset the sessions of customers that were near their memory limit](copy-charged-to-customer.md) | fixed |
| RD1 | [A resumed patch restarted two controllers of three at once](resume-restarts-two-controllers.md) | fixed |
| RD2 | [A resumed patch took a rack that was back in service without checking for room](resume-takes-a-rack-without-room.md) | fixed |
| RD3 | [A failed command did not stop the other sites until its whole wave had ended](failed-command-stops-other-sites-late.md) | fixed |
| SX14 | [A gate's planned move reordered packets as the kernel took over](kernel-overtakes-user-space.md) | fixed |
| T13 | [A switch that begins to flood just after a gate's move has frames pass twice](flooding-begins-after-move.md) | limit |
| TP7 | [A change of pair that waits for a border's memory cannot be taken back](move-that-waits-for-memory-stays.md) | open |
| U10 | [A switch that is probed through only one customer can hold up the drain of that customer's gate](lone-customer-blocks-drain.md) | open |
| U13 | [A switch that began to flood just after a move kept the old gate relaying for ever](late-flooding-prolongs-relay.md) | fixed |
| U14 | [A patch that is resumed in one site deletes the log of another](resumed-patch-deletes-another-sites-log.md) | fixed |
| U16 | [`patch --resume --only io` gives up its claim while a controller's restart is due](resumed-patch-leaves-out-a-controller.md) | fixed |
| U18 | [A resumed patch ran its command beside the earlier one, and two controllers went down together](resume-beside-a-running-command.md) | fixed |
| VC1, VC3 | [A patch that changes no build is taken for the way back to 0.2.0, and resets sessions](patch-of-a-mixed-site-is-taken-for-the-way-back.md) | fixed |
| VF3 | [A command that exits right after restarting `perchd`, with a reboot to come, makes a patch take controllers down together](command-exits-right-after-a-restart.md) | fixed |
| VP4 | [After a gate's planned move, its table overtook packets that had gone by the owner](table-overtakes-the-owner-after-a-move.md) | fixed |
| XB2 | [A change of a neighbour's config stopped a patch](config-change-stops-a-patch.md) | fixed |
| XB3 | [The last release's `perch` could not resume a newer one's patch](earlier-perch-cannot-resume.md) | fixed |
| XB5 | [`perch patch --resume` emptied a file that was no log](resume-empties-another-file.md) | fixed |
| ZA4 | [A drain whose only target reports light loss stands still for 15 s with no reason](drain-waits-without-a-reason.md) | fixed |
| ZE3 | [One customer's flood blocks its gate's drain, though the other gate is empty](one-flood-blocks-a-drain.md) | fixed |
| ZF1 | [A patch back to 0.2.0 stops half way if the borders are large](way-back-with-large-borders.md) | obsolete |
| ZF2 | [While any host is drained `--unprotected`, a large border on hosts of 0.2.0 gets no new shadow](large-border-gets-no-shadow.md) | fixed |

## A restore, rollback or recovery does not work by itself

| ids | bug | state |
| --- | --- | --- |
| A34 | [`perch rollback` failed until a new era had its first change](rollback-in-a-new-era.md) | fixed |
| A35 | [A trial could not be rolled back for 120 s after a partner had left the route target](own-target-not-taken-back.md) | fixed |
| A50 | [A sole survivor could not go on if both other machines needed new addresses](two-machines-at-new-addresses.md) | fixed |
| A51 | [A site that had lost its disks took another site's backup](blank-site-takes-any-backup.md) | fixed |
| A57 | [A follower that ran through a sole-survivor step could overlook the new leader's pulse](pulse-of-a-lost-history.md) | fixed |
| A59 | [A sole survivor counted a replaced machine toward its majority](survivor-counts-a-replaced-machine.md) | fixed |
| A60 | [A controller that had missed a second replacement never asked at the new address](second-replacement-is-missed.md) | fixed |
| A62 | [After a restore, customers that had been partners were held back or made anew](former-partners-are-held-back.md) | fixed |
| A63 | [Running customers that exchanged route targets in lost writes stay on the lost config until an operator acts](exchanged-targets-wait.md) | fixed |
| A66 | [A sole survivor never found a controller whose recorded address had passed to another](recorded-address-passes-on.md) | fixed |
| A70 | [A sole survivor's disk was of no use at another address](survivor-in-another-machine.md) | fixed |
| A71 | [Three of five controllers took no change after a sole survivor](three-of-five-after-a-survivor.md) | fixed |
| A73 | [A disk whose member has been removed from etcd must be rebuilt by hand to be the sole survivor](survivor-that-was-removed.md) | fixed |
| A75 | [A backup that held a non-transitive route target could not be restored](backup-with-a-raw-target.md) | fixed |
| CR7 | [A restore that was refused suspended the site's tokens](refused-restore-begins-an-era.md) | fixed |
| DU1 | [A controller waited seconds for a port that it held itself before it started etcd](etcd-start-waits-for-its-own-port.md) | fixed |
| DU2 | [No running node found controllers that had all got new addresses](all-controllers-at-new-addresses.md) | fixed |
| DU4 | [Replacing a controller broke a node.yaml that the operator had edited](replacement-breaks-edited-files.md) | fixed |
| DU6 | [A command that was ended left a part of a file, which blocked the next](interrupted-command-blocks-the-folder.md) | fixed |
| G5 | [On an etcd of one's own, a replaced controller deposed the leader without end](replaced-controller-returns.md) | fixed |
| G6 | [The power hook was asked about a name that is no machine](power-hook-asked-about-solo.md) | fixed |
| G8 | [When the power hook hung for some nodes, others were never asked](power-hook-starves.md) | fixed |
| G10 | [Certificates expired unseen, until an election cut off every node](certificates-expire-unseen.md) | fixed |
| G303 | [A shadow was promoted when all links began to lose packets alike](quiet-link-looks-clean.md) | fixed |
| G601 | [A replacement controller that dies just after it has joined is expelled as revoked](new-controller-is-taken-for-revoked.md) | fixed |
| G603 | [No controller could lead on a store in which 0.1.0 had left an era or a receipt](new-fields-in-untagged-records.md) | fixed |
| G604 | [After an old disk has outvoted a write, the controller that holds it can go on voting with other data](forked-history-looks-the-same.md) | fixed |
| GD17 | [Applies that changed nothing made `perch confirm` fail](empty-applies-overtake.md) | fixed |
| IS4 | [Undoing a trial by hand revoked the tokens that it had kept](undone-trial-revokes-kept-tokens.md) | fixed |
| IS5 | [A rollback does not undo a renaming if one of the tenant's customers was deleted since](renaming-is-lost-with-a-deletion.md) | fixed |
| KN6 | [A restore makes an unconfirmed change final, and puts drained nodes back to work](restore-forgets-trials-and-drains.md) | fixed |
| LC4 | [Just after a recovery, the rollback of a deletion could leave the customer down for 120 s](rollback-waits-after-a-recovery.md) | fixed |
| N19, M17 | [A new era waited for ever for an I/O node that had come back at another address](era-waits-for-ever.md) | fixed |
| OS8 | [After the upgrade, a disk from before a sole survivor put a good disk out](lineage-dropped.md) | fixed |
| QD3 | [With one controller down, a trial did not lapse, and a rollback or a restore was refused](way-back-waits-for-a-controller.md) | fixed |
| QO1 | [`perch confirm` and `perch disable` failed while a portal changed other customers](confirmation-starves-beside-a-portal.md) | fixed |
| QO4 | [A restore did not say that it had brought a trial back](restore-hides-a-trial.md) | fixed |
| QO9 | [While a new pair of borders was on trial, new customers were refused](trial-of-a-pair-refuses-new-customers.md) | fixed |
| RG8 | [After an upgrade, the holds that an earlier renaming moved stay with the new name](holds-keep-an-earlier-renaming.md) | open |
| S11 | [After a restore, nodes that had died with the controllers could not be fenced](fence-without-a-record.md) | fixed |
| S12 | [A large apply that was not confirmed was never rolled back](large-trial.md) | fixed |
| S16 | [`perch replace-controller` left a `replaces` that kept a controller out](replaces-key.md) | fixed |
| S17 | [`perch restore --replace` was refused by a site that had moved on](restore-with-replace.md) | fixed |
| S18 | [After a restore, a host with a leftover copy could never be drained](leftover-copy-after-a-restore.md) | fixed |
| SM3 | [A busy border that runs on 0.2.1 is copied again and again if copies are slow](old-border-is-copied-for-ever.md) | open |
| ST9 | [With one I/O node silent, an unconfirmed prune was not rolled back](rollback-waits-for-a-dead-io-node.md) | fixed |
| TL2 | [A voter with a damaged record kept a sound new controller out](damaged-voter-keeps-a-learner-out.md) | fixed |
| TL4 | [A controller whose record.json was damaged did not rejoin](damaged-record-file.md) | fixed |
| TL5 | [A workstation's full disk left files that blocked later commands](full-disk-leaves-half-a-file.md) | fixed |
| XA1 | [Rolling back a change of tenant made a running customer anew](rollback-remakes-a-customer.md) | fixed |
| XA2 | [A trial that gave an Internet target to a VPN was never rolled back](trial-with-an-internet-target-never-lapses.md) | fixed |
| Y1 | [A leader whose etcd had lost writes stopped both solos of a quarantined customer](lost-writes-stop-solos.md) | fixed |
| Y2 | [An era did not wait for a new I/O node, because others had been started again](witness-names-too-few.md) | fixed |
| YD1 | [A controller that was paused while an old disk outvoted its write led beside the others' leader](two-leaders-after-a-pause.md) | fixed |
| Z33 | [Two controllers that were revoked and renewed together could stay out for good](retired-members-resume.md) | fixed |
| Z38 | [A deletion could not be undone just after a partner had left](deletion-that-cannot-be-undone.md) | fixed |
| Z40 | [A controller that ran through a sole-survivor step ignored the new leader, and then deposed it](follower-of-a-lost-history.md) | fixed |
| Z41 | [A sole survivor asked for the successors at addresses of earlier replacements](survivor-asks-at-former-addresses.md) | fixed |
| Z71 | [A site whose sandbox addresses were not unicast was accepted, and its backups could not be restored](pool-that-is-not-unicast.md) | fixed |

## Trouble on nodes that are short of CPU or memory

| ids | bug | state |
| --- | --- | --- |
| B1 | [Handing out labels to many new customers took a time that grew with the square of their number](label-search.md) | fixed |
| B18 | [After a flood began, a light customer could be diverted with the flooder for a second](light-sender-is-diverted.md) | fixed |
| B21 | [A light customer can lose half its packets for seconds at the gate of one that floods](light-customer-loses-beside-a-flood.md) | open |
| B30 | [A customer that came to an overloaded gate could stay diverted with a stranger that floods](stranger-stays-diverted.md) | fixed |
| B32 | [At an overloaded gate, a light customer whose backlog had once passed 64 kB lost most of its packets](long-backlog-loses-its-turns.md) | fixed |
| B53 | [The announcements of many thousands of circuits with few switches can stall their new gate](narrow-announcements-stall-the-gate.md) | fixed |
| B54 | [One new circuit had all of a customer's circuits announced, and stalled the gates](new-circuit-announces-all.md) | fixed |
| BL1 | [After both borders of a full site are lost, its hosts are overloaded for two minutes](both-borders-lost-overloads-the-hosts.md) | open |
| CT16 | [One host's 3,000 DHCP replies a second stall the I/O node for 750 ms at a time, and other customers fail over](dhcp-replies-swamp-the-gate.md) | fixed |
| CV3 | [A border with 300,000 RDs stood still for 17 ms as a hash table grew](shortcuts-grow-in-one-step.md) | fixed |
| F37c | [Each host on a machine claimed all of its memory, whatever its cgroup allowed](each-host-claims-the-machines-memory.md) | fixed |
| F38c | [An apply cost its customers times the recent deletions](apply-scans-recent-deletions.md) | fixed |
| F38d | [I/O nodes and hosts grew with every customer that was deleted](deleted-customers-are-never-freed.md) | fixed |
| G384 | [If one router stayed away after the loss of both hosts, the gate stopped forwarding at 108 s](live-table-dropped-at-the-deadline.md) | fixed |
| G385 | [On a site that was short of CPU, a new customer failed over as it started](owner-leaves-gate-it-has-just-met.md) | fixed |
| G410 | [On Linux 6.12 an I/O node fell back to user space, and did not say why](newer-kernels-refuse-the-gate.md) | fixed |
| G413, KN88 | [A gate whose thread gets no CPU for 70 ms stops forwarding in the kernel too](stalled-gate-stops-its-kernel.md) | fixed |
| G413b | [A gate that gets no CPU stops its kernel for all customers when a BFD session that the kernel cannot answer needs a failover](deputy-stops-for-the-fastest-bfd.md) | open |
| G451 | [An overloaded I/O node was said to have lost its switches, and its customers overloaded the others](busy-node-loses-its-switches.md) | fixed |
| G502 | [A gate whose core was full of data lost its sessions, and did not recover](data-starves-a-gates-bgp.md) | fixed |
| G503 | [A gate that is too slow for its control traffic alone loses its sessions](gate-too-slow-for-bgp.md) | fixed |
| G503b | [A gate that is too slow for its BGP can still lose its sessions](gate-loses-sessions-despite-back-pressure.md) | fixed |
| G503c | [A gate that heartbeats and keepalives alone nearly fill loses its sessions under churn](gate-too-slow-for-keepalives.md) | open |
| G513 | [A border that was short of CPU read nothing from its busiest clients for a hold time](slow-border-silences-a-client.md) | fixed |
| G580 | [A slow controller has no leader for minutes, though its etcd member votes](slow-handshake-leaves-no-leader.md) | fixed |
| G590 | [Hosts that are short of CPU fill their gates' cores too](late-hosts-fill-their-gates.md) | fixed |
| G610 | [The gate's program took 87% of the steps that the verifier of Linux 6.12 allows](gate-nearly-exhausts-the-verifier.md) | fixed |
| G613 | [On busy machines, a command gives up before controllers that have all restarted have a leader](command-gives-up-on-restarted-controllers.md) | fixed |
| G617 | [A session with fast BFD is reset when the machine that a site shares with its router stalls](machine-stall-resets-fast-bfd.md) | open |
| G618 | [Behind borders, a large customer whose routes changed walked its whole table again and again](holds-walk-the-whole-table.md) | fixed |
| HP1 | [Huge pages took a chance share of a full host's memory](huge-pages-take-a-hosts-margin.md) | fixed |
| I2 | [On hosts that are very short of CPU, one crash restarts the sessions of customers that are shown as unprotected](crash-on-slow-hosts.md) | fixed |
| I3 | [A starved leader that had lost its nodes' streams did not get them back](starved-leader-loses-streams.md) | fixed |
| K1 | [One customer, within its own limits, took host after host past its memory](growth-past-memory.md) | fixed |
| KN11 | [On starved hosts, a packet can leave by a route that was withdrawn half a minute before](starved-hosts-forward-by-a-withdrawn-route.md) | open |
| KN38 | [In the kernel, one customer's flood fills a receive queue, which drops everybody's packets](full-receive-queue-drops-blindly.md) | fixed |
| KN38b | [In the kernel, other customers lose packets as a flood begins, or if it is too large even to drop](receive-queue-overflows-before-it-is-shared.md) | open |
| KN58a | [A gate whose time is stolen in bursts drops its busiest customer's packets](stall-passes-for-a-growing-backlog.md) | fixed |
| KN60 | [One or two customers lose packets for a tenth of a second, with no fault](one-customer-loses-packets-with-no-fault.md) | open |
| KN61 | [A drain gives the gates that remain more packets than they can carry](planned-move-overloads-its-target.md) | fixed |
| KN68 | [A growing border takes its host past `memory_mb`](border-outgrows-its-host.md) | fixed |
| KN103 | [A change was refused because the only controller was slow to shake hands](slow-handshake-refuses-a-change.md) | fixed |
| KN119 | [A drain during a reflector's reboot delays packets by 0.4 s](reflector-reboot-delays-packets.md) | open |
| KN121, KN59 | [A plain drain of a full site can stall, lose packets, or delay a route for over a second](full-site-fails-a-drain.md) | open |
| KN124 | [A patch overloads the gates that remain, and light customers lose packets too](patch-overloads-the-other-gates.md) | open |
| KN125 | [At an overloaded gate, light customers lose packets and wait 0.75 s](light-customers-wait-at-overloaded-gates.md) | open |
| KN126 | [A gate that falls silent can cost its customers over 100 ms of packets](silent-gate-costs-over-100-ms.md) | open |
| KN127 | [With borders and a slow leader, a patch takes over twice as long, and loses packets](slow-leader-prolongs-a-patch.md) | open |
| KN128 | [A site of 40,000 sessions with BFD has not been patched whole on 32 cores](large-site-does-not-start.md) | open |
| KN129 | [On 32 cores, a full site loses a third of its 2 million packets a second in standard VXLAN](standard-vxlan-loses-packets-at-full-rate.md) | open |
| KN130, KN117, KN118, KN58, FL1, FL2 | [Sites on small machines lose packets and sessions, and can collapse at peak; the whole fleet overloads a single machine](fleet-loses-packets-and-sessions.md) | open |
| L1, Q11, M21 | [Overloaded I/O nodes reset sessions, dropped light customers' packets and failed over, and the status could say "healthy"](overloaded-io-nodes.md) | fixed |
| L2 | [A slow leader fell behind without limit](slow-leader-falls-behind.md) | fixed |
| L7 | [The lab took a slow host's unread route changes for a second owner](slow-hosts.md) | fixed |
| L8 | [A site that is short of CPU may keep moving customers](busy-site-does-not-settle.md) | open |
| L10 | [A handover that cannot catch up takes every turn of its host](failed-handover-starves-the-host.md) | fixed |
| L11 | [On a slow host, a copy that is outpaced stops its customer's routing](copy-starves-routing.md) | fixed |
| L12 | [On a slow host, recovery takes two slices for each that all the other customers get](recovery-crowds-out-routing.md) | fixed |
| L13 | [On a slow host, a session waits a turn for each other busy session of its customer](one-session-a-slice.md) | fixed |
| L14 | [In a site that is very short of CPU, a switch that falters for both gates can move customers between them](faltering-switch-moves-busy-gates.md) | open |
| LX3, QF8 | [A full site starts in 67 s, and a rack's drain at peak stalls packets for 85 ms](night-misses-two-limits.md) | open |
| LX5 | [The drain of a gate at peak overloads the other gates for seconds](drain-of-a-gate-overloads-the-others.md) | open |
| MV1 | [A VPN's cost grows with the square of its members](large-vpn-probes-every-pair.md) | open |
| NT3 | [Work on tables that no packet needs overloads a gate, and keeps it so](freeing-tables-overloads-a-gate.md) | fixed |
| NT5 | [A starved gate can take a sound path for lost, which spends its customers' standbys](false-path-down-spends-the-standbys.md) | open |
| O13 | [A slow shadow holds up routing for 25 s](slow-shadow-holds-routing.md) | fixed |
| OV2 | [A gate that had been overloaded called its paths lossy or lost](overloaded-gate-blames-its-paths.md) | fixed |
| OV10 | [A flow can be reordered as its gate's overload begins and ends](overload-changes-a-flows-way.md) | open |
| PE6 | [Hosts that stalled together for 3 s were failed over as they woke](waking-hosts-are-failed-over.md) | fixed |
| QD4 | [BFD with Poll set was under no limit, and grew an I/O node's memory](bfd-is-under-no-limit.md) | fixed |
| QF1 | [In standard VXLAN a full site cannot start without resetting thousands of sessions](standard-vxlan-start-resets-sessions.md) | open |
| QF3 | [Gates that lose a third of their time at peak reset thousands of sessions](gates-that-lose-time-reset-sessions.md) | open |
| QF4 | [In standard VXLAN too, slow gates reset sessions, and forward by withdrawn routes](slow-gates-in-standard-vxlan-reset-sessions.md) | open |
| QF5 | [A rack's loss at peak stops some customers for 4.4 s](rack-lost-at-peak-stops-customers.md) | open |
| QF7 | [After a blackout a full site takes three minutes to recover](blackout-takes-three-minutes.md) | open |
| QL2 | [Tables that together do not fit `fast_path_mb` are sent whole again every second, for ever](tables-are-sent-again-for-ever.md) | open |
| QL4 | [In a site of three racks, busy customers' gates move to and fro twice a second](gate-goes-to-and-fro.md) | open |
| QL5 | [When two hosts are short of memory, a shadow moves between them 30 times a second](shadow-goes-to-and-fro.md) | open |
| QM1 | [When one host is short of memory, a shadow moves between two racks 50 times a second](shadow-goes-to-and-fro-between-racks.md) | open |
| QP6 | [Routes of ASBRs that give each prefix a label take five times the documented memory](label-for-each-prefix-closes-a-session.md) | open |
| R44 | [Packets from the backbone for a prefix with many paths saturated a host](best-own-path-for-each-packet.md) | fixed |
| SM2 | [Half-way through a new table, the leader gave its room to others](plan-shrinks-in-mid-table.md) | fixed |
| T12 | [Memory that jumped past the limit got the next session that grew closed](memory-jump-blames-next.md) | fixed |
| U12 | [A gate that was behind with its socket took its paths for lost](backlog-loses-path.md) | fixed |
| V24 | [A packet from the backbone still paid for every path and next hop of its prefix](packets-search-all-paths.md) | fixed |
| W4 | [During a storm, a peer that was being fed or swept was sent its backlog one prefix at a time](backlog-starved-in-a-feed.md) | fixed |
| WI1 | [A gate that is a little short of time drops all of its busiest customer's packets](shedding-drops-more-than-the-excess.md) | fixed |
| WN1 | [A light customer's packets wait at the gate while flooders fill its host's window](light-customer-waits-behind-flooders.md) | open |
| Z1 | [A gate that was short of CPU was taken for dead as it first met its hosts](starved-gate-meets-its-hosts.md) | fixed |
| Z3 | [A node sent no busy notice in its first round to a peer that had restarted 64 times](no-notice-after-many-restarts.md) | fixed |
| Z20 | [One node that was kept from its core cost its customers their BFD sessions](starved-member-costs-bfd.md) | fixed |
| Z21 | [A flood of data made a gate slow to find a lost path](flood-hides-lost-path.md) | fixed |
| Z22 | [As a flood began at a slow gate, other customers' packets grew stale behind it](flood-begins-at-slow-gate.md) | fixed |
| Z22b | [As a flood begins at a very slow gate, other customers can still lose packets](light-loss-as-flood-begins.md) | fixed |
| Z25 | [Floods through long ACLs added up at one host, 8 ms for each gate](flooders-behind-many-gates.md) | fixed |
| Z62 | [A gate that alone is short of CPU is replaced, if its customer has BFD](lone-starved-node-is-replaced.md) | limit |
| ZE1 | [After a flood, an idle gate goes on dropping another customer's bursts](share-outlasts-its-flood.md) | fixed |
| ZE2 | [A host's drain fills a shadow's host beyond its `capacity_pps`](swap-ignores-capacity.md) | fixed |

## The lab or the audit judges wrongly

| ids | bug | state |
| --- | --- | --- |
| BH2 | [The audit calls the status false when a customer floods past its own limit for over 6 s](audit-convicts-a-flooders-health.md) | fixed |
| C8 | [The audit convicted correct behaviour in a blackout that had missed two nodes](audit-convicts-a-partial-blackout.md) | fixed |
| C9 | [The audit convicted a drain that would not use an I/O node whose links were still graded lossy](audit-convicts-a-drain-after-a-loss.md) | fixed |
| C10 | [The audit took a session for ended when a replacement drew its predecessor's port](audit-misreads-a-reused-port.md) | fixed |
| C11b | [The audit missed bytes that were sent while it was stopping its captures](audit-reads-past-a-captures-end.md) | fixed |
| C16 | [The audit played only a part of a blackout](audit-plays-half-a-blackout.md) | fixed |
| CF1 | [The test of a patch behind an ASBR failed when the emulated ASBR stalled](emulated-asbr-stalls.md) | fixed |
| CF2 | [The test of the leader's pulse failed when etcd was slow for a moment](pulse-test-counts-commits.md) | fixed |
| CF3 | [One test's starting I/O node made another test's gate fail over](starting-io-node-holds-a-core.md) | fixed |
| CF4 | [A scripted router sent no keepalive while it read a long table](scripted-router-is-silent-in-a-long-table.md) | fixed |
| FL3 | [Between joined sites, the lab calls packets misdelivered that follow a lost router's stale route](lab-takes-a-marked-far-route-for-withdrawn.md) | open |
| G11 | [`scripts/fuzz` did not build](fuzzers-do-not-build.md) | fixed |
| G352 | [Behind borders, the lab took a slow sandbox for a second owner](lab-convicts-a-slow-sandbox-behind-borders.md) | fixed |
| G412 | [On a saturated machine the lab reported packets that followed withdrawn routes](lab-convicts-unread-changes.md) | fixed |
| G501 | [The lab called packets misdelivered whose router's session had rightly expired](lab-convicts-an-expired-session.md) | fixed |
| G510 | [Behind borders, the lab could excuse a withdrawn route for ever](lab-excuses-undelivered-changes.md) | fixed |
| G512 | [With borders, `nearly-full` never reached time 0](lab-ignores-memory-for-borders.md) | fixed |
| G514 | [The lab seldom looked at a slow border's window, and convicted its clients](lab-misses-a-borders-window.md) | fixed |
| G515 | [Behind borders, the lab took a slow sandbox's closed window for a reset](lab-takes-a-closed-window-for-a-reset.md) | fixed |
| G570 | [A simulated run with borders could not be replayed from its seed](simulation-with-borders-does-not-repeat.md) | fixed |
| G592 | [On many machines the lab reported config as lost that had taken effect](lab-changes-config-unannounced.md) | fixed |
| G600 | [A program whose code had a certain length could not be started](program-does-not-load.md) | fixed |
| G611 | [The lab convicted a packet that followed a route whose withdrawal had not arrived](lab-convicts-a-hidden-unread-withdrawal.md) | fixed |
| G612 | [The audit convicted a gate for lacking a route that had been withdrawn](audit-dates-a-withdrawal-late.md) | fixed |
| G620 | [The lab gave up on a drain whose last copy took over 30 s](lab-takes-a-long-copy-for-a-stuck-drain.md) | fixed |
| KN113 | [The lab excused any loss while a reflector was cut off, and any loss or reset beside a lossy node](lab-excuses-too-much.md) | fixed |
| L9 | [The lab convicts a slow host of a route change that was last seen unread](lab-takes-silence-for-reading.md) | fixed |
| LD9 | [The lab called a paused gate's one allowed batch a second owner](lab-convicts-the-allowed-late-batch.md) | fixed |
| LX1b | [The lab called a right packet from the backbone misdelivered](lab-convicts-a-packet-from-the-backbone.md) | fixed |
| ME2 | [The simulator took a true report of flapping for a site that had not recovered](simulator-forgets-that-flaps-are-recalled.md) | fixed |
| NT6 | [The lab could start no large fleet with borders](labs-labels-meet-a-borders.md) | fixed |
| PK1 | [The lab's card gave a busy shard only its equal part of each batch](lab-throttles-a-busy-shard.md) | fixed |
| QF2 | [A start in standard VXLAN may never end, as the lab misses a session to a border](lab-misses-a-session-to-a-border.md) | open |
| R24 | [The audit took the routes that must go, when every host is dead, for false withdrawals](audit-convicts-the-peers-timers.md) | fixed |
| R30 | [The audit convicts the withdrawal of a router's routes, though the router stays away](audit-convicts-an-absent-routers-withdrawal.md) | fixed |
| RU1 | [A run fails for too little load after the lab stood still for half a second](lab-drops-the-load-that-it-missed.md) | fixed |
| SM1 | [The lab missed an End-of-RIB whose two parts came out of order](lab-misses-a-split-end-of-rib.md) | fixed |
| TK1 | [The lab took a reset's late withdrawal for that of a later change](lab-takes-a-resets-withdrawal-for-a-change.md) | fixed |
| VP3 | [The lab excused the reset of a session to an ASBR by a fault of the other ASBR, or of the other border](lab-excuses-the-other-asbrs-reset.md) | fixed |
