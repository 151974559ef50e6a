package node

// StartOnFileSystem lets tests inject faults into the data directory.
var StartOnFileSystem = startOnFileSystem
