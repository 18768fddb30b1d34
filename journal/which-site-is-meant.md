# Which site is meant

Topic: operating. In a fleet, a customer's name picks a site only if nothing else in the command points to another. Otherwise `perch` refuses.

**Problem.** The offices of one VPN have the same name in every site. So "the one site that has this name" is wrong just when an office is
[new](bugs/folder-prunes-another-site.md) or [has been deleted](bugs/rollback-hits-a-namesake.md).

All options were argued, and only the last was built.

| option | verdict |
| --- | --- |
| Every change needs `--site` or `site/name` | The simplest. But `perch get customer acme`, an edit and `perch apply` are documented to work without, and scripts rely on it. |
| A file goes to the site that its folder names | It would mend the case. But a folder with fra's site and ams's customers works today, and would silently create them all in fra. |
| Prune only a site that a file names | Needed, and not enough: the namesake is still overwritten. |
| Refuse if the file is for a site that no file names | Misses a folder of all sites' folders, and a new office's file by itself. |
| **Refuse if the nearest files, or the circuits' switches, point elsewhere** | Nothing goes anywhere that it did not go before. Folders are taken from the paths, so a shell's `fra/*` is judged as `fra/` is. |

At first the switches were not looked at if the nearest files named just one site. A tester showed (RE1) that one site's file is then nearest to every folder that has none, so they always are.
`-f ams.yaml -f delta.yaml`, with delta in fra, was safe and is now refused (RE3). That stays: sites that are built from one template may have the same switches and VNIs, and then only the files tell.

What is left: a lone file for a new office goes to its namesake's site if both sites use the same address for a switch, or the same VNI with no switches listed.

**Naming the site.** A line on stderr for every change would need no care in any command. But scripts take output there for trouble, and
the manual says how a failure's first line begins. So the line on stdout names the site, and only if the context file has several: the output for one site is as it was.
