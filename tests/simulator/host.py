"""Cores that processes share, and the CPU time of their steps.

As in Linux, each time slice goes to the runnable process that has used the least. The costs are
rough proportions of those that benchmarks/ measures.
"""

from collections import Counter
from functools import partial

from spectrum_watch.configuration import Role
from spectrum_watch.protocol.fusion import Answer, Orders, Sums
from spectrum_watch.protocol.solving import Solved

WAKE_UP_S, MESSAGE_S = 30e-6, 8e-6
ANSWER_S, SUMMATION_S = 30e-6, 3e-6
"""Per task, in a receiver and in its aggregator."""
MERGE_S, EVALUATION_S = 20e-6, 300e-6
"""In a solver: per sum, and per query or result."""
TIME_SLICE_S = 0.003


def compute_step_cpu_s(role, inbox, outbox):
    received, sent = ([message for _, message in items] for items in (inbox, outbox))
    cpu_s = WAKE_UP_S * bool(received or sent) + MESSAGE_S * (len(received) + len(sent))
    for messages, task_s in (received, SUMMATION_S), (sent, ANSWER_S):
        cpu_s += task_s * sum(len(item.payloads) for item in messages if type(item) is Answer)
    if role is Role.SOLVER:
        cpu_s += MERGE_S * sum(len(item.sums) for item in received if type(item) is Sums)
        tasks = {order.task_id for item in sent if type(item) is Orders for order in item.orders}
        cpu_s += EVALUATION_S * (len(tasks) + sum(type(item) is Solved for item in sent))
    return cpu_s


class Host:
    def __init__(self, world, core_count):
        self._world = world
        self._free_count = core_count
        self._runnable = {}
        """For each process without a core: since when, and the function that continues it."""
        self._busy = {}
        """For each process within a step: whether another step has become due."""
        self._virtual_times_s = Counter()
        self._min_virtual_time_s = 0.0
        self.slowdown = 1.0
        """The factor on every cost."""
        self.used_s = 0.0

    def request_step(self, process):
        """The step reads its input when it gets a core, and sends when it has had its time."""
        if process in self._busy:
            self._busy[process] = True
        elif process not in self._runnable:
            floor_s = self._min_virtual_time_s - TIME_SLICE_S
            self._virtual_times_s[process] = max(self._virtual_times_s[process], floor_s)
            self._await_core(process, partial(self._start_step, process))

    def _await_core(self, process, resume):
        self._runnable[process] = self._world.now, resume
        self._assign_cores()

    def _assign_cores(self):
        while self._free_count and self._runnable:
            process = min(self._runnable, key=self._virtual_times_s.__getitem__)
            self._min_virtual_time_s = max(self._min_virtual_time_s, self._virtual_times_s[process])
            since, resume = self._runnable.pop(process)
            process.runnable_s += self._world.now - since
            self._free_count -= 1
            resume()

    def _start_step(self, process):
        self._busy[process] = False
        inbox, deadline = process.run_machine()
        cpu_s = compute_step_cpu_s(process.node.role, inbox, process.machine.outbox)
        self._start_slice(process, cpu_s, deadline)

    def _start_slice(self, process, remaining_s, deadline):
        slice_s = min(self.slowdown * remaining_s, TIME_SLICE_S)
        remaining_s = 0 if slice_s < TIME_SLICE_S else remaining_s - slice_s / self.slowdown
        self.used_s += slice_s
        self._virtual_times_s[process] += slice_s
        process.running_s += slice_s
        process.runnable_s += slice_s
        world = self._world
        world.schedule(world.now + slice_s, self._end_slice, process, remaining_s, deadline)

    def _end_slice(self, process, remaining_s, deadline):
        self._free_count += 1
        if remaining_s:
            self._await_core(process, partial(self._start_slice, process, remaining_s, deadline))
            return
        is_due, process.busy_s = self._busy.pop(process), 0.0
        process.finish_step(deadline)
        if is_due:
            process.step()
        self._assign_cores()
