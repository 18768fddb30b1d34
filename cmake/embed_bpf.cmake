# cmake -DNAME=... -DOBJECT=... -DOUTPUT=... -P embed_bpf.cmake
#
# The bytes are spelled out because ccache would not notice a change to a file that `.incbin` names.
file(READ ${OBJECT} bytes HEX)
file(SIZE ${OBJECT} size)
string(REGEX REPLACE "(..)" "\\\\x\\1" bytes "${bytes}")
file(WRITE ${OUTPUT} "#include \"base/bytes.h\"\n"
                     "namespace perch::ebpf {\n"
                     "alignas(8) static const uint8_t kObject[] = \"${bytes}\";\n"
                     "Bytes ${NAME}_object() { return {kObject, ${size}}; }\n"
                     "}\n")
