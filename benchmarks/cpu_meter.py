"""Makes simulated work take the CPU time that it really used."""

import signal
import time

from simulation.world.cores import Meter
from skerry.runtime.charges import SAMPLE_EVERY_S


class CpuMeter(Meter):
    read = staticmethod(time.thread_time)

    def start_sampling(self):
        """As a real process does."""
        signal.signal(signal.SIGPROF, self.sample)
        signal.setitimer(signal.ITIMER_PROF, SAMPLE_EVERY_S, SAMPLE_EVERY_S)

    def time_everybody(self, world):
        for process in world.processes.values():
            if process.running:
                process.run_on(self)
