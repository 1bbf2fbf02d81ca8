from lanternfish.link.scheduling.uplink cimport CellTransmitter, FlowQueue, Uplink

cdef class Link(CellTransmitter):
    cdef public object address, neighbour_key, outgoing, standing, closed, _dispatcher, _host
    cdef public double rtt, heard_at, healthy_at
    cdef public dict circuits
    cdef readonly Uplink _uplink
    cdef readonly FlowQueue _common_flow_queue
