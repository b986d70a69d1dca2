import os, mmap, time, random, pytest, tempfile, pathlib, fcntl, contextlib
from harness.mounts import *
@pytest.mark.parametrize("unit", [1, 4096])
@pytest.mark.parametrize("where", ["ext4","tmpfs","00","11","10","01"])
def test_sendfile(mounts, where, unit):
  with tempfile.TemporaryDirectory(dir="/tmp/mount-k" if where=="ext4" else "/dev/shm") as d:
    ms = [pathlib.Path(d)]*3 if not where.isdigit() else [mounts[0]]+[mounts[int(c)] for c in where]
    end=time.monotonic()+4
    with open_on_mounts(ms, b"x"*16384) as (r,t,a):
        fcntl.fcntl(a, fcntl.F_SETFL, os.O_APPEND)
        def tr():
            while time.monotonic()<end:
                os.ftruncate(t, random.randrange(os.fstat(t).st_size//unit+1)*unit); time.sleep(random.random()*.002)
        def ap():
            while time.monotonic()<end:
                os.write(a, b"x"*(random.randrange(1,12288//unit)*unit)); time.sleep(random.random()*.002)
        def rd():
            n=z=w=0; ex=[]
            while time.monotonic()<end:
                x=read_with_sendfile(r); n+=1
                if 0 in x:
                    z+=1
                    if any(x[i]==0 for i in range(0,len(x),4096)):
                        w+=1; ex.append((x.find(0),x.rfind(0)+1,len(x)))
            print("\nRES",where,unit,"calls",n,"zeros",z,"pagestart",w,ex[:4],flush=True)
        run_in_processes(tr,ap,rd)
def test_cost(mounts):
    with open_on_mounts(mounts[:1], bytes(4096)) as (f,):
        def run(l):
            t=time.monotonic()
            for _ in range(5000): os.pread(f,4096,0)
            print("\nRES",l,(time.monotonic()-t)/5000*1e6)
        for _ in range(3):
            run("plain")
            with open_on_mounts(mounts[:1], b"a","m") as (g,), mmap.mmap(g,0) as m:
                m[0]; run("mapped")
            time.sleep(.1)
def test_ext4_pin():
  with tempfile.TemporaryDirectory(dir="/tmp/mount-k") as d:
    open(d+"/s","wb").write(data:=os.urandom(512*500)); open(d+"/t","wb").write(bytes(8192))
    s=os.open(d+"/s",os.O_DIRECT); m=mmap.mmap(os.open(d+"/t",os.O_RDWR),0); w=os.open(d+"/t",os.O_RDWR|os.O_DIRECT); b=mmap.mmap(-1,512)
    with repeat_in_threads(lambda:(os.pwrite(w,b,2048),time.sleep(.001)),1):
        lost=0
        for i in range(500):
            os.preadv(s,[memoryview(m)[:512]],i*512); lost+= m[:512]!=data[i*512:][:512]
    print("\nRES ext4 pinned lost",lost)
