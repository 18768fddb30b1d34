# Joins files of tests into one. The anonymous namespace of each gets one inside it, so that their names stay apart.
FNR == 1 { printf "#line 1 \"%s\"\n", FILENAME; ++files }
$0 == "namespace {" { $0 = "namespace { namespace file" files " {" }
$0 == "}  // namespace" { $0 = "}}" }
{ print }
