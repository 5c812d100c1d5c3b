#!/usr/bin/python3
# x.py 'VARIANT;VARIANT|VARIANT...' 'case,case' : each call runs the next | group
import sys, subprocess, json, os, shutil, collections
groups=sys.argv[1].split('|'); cases=sys.argv[2].split(',')
f=open('/tmp/x-count','ab'); n=f.tell(); f.write(b'x'); f.close()
binary=os.path.abspath('build/bin/symblock'); d='/tmp/x-cluster'
secs=os.environ.get('SECS','2')
for v in groups[n%len(groups)].split(';'):
  env=dict(os.environ); out=[]
  for w in v.split():
    if w=='B': env.update(X_RENO='1',X_HUGEBUF='1',GLIBC_TUNABLES='glibc.malloc.hugetlb=1')
    elif w=='THP': env['GLIBC_TUNABLES']='glibc.malloc.hugetlb=1'
    elif w=='MALLOC': env['GLIBC_TUNABLES']=env.get('GLIBC_TUNABLES','a=1')+':glibc.malloc.mmap_threshold=33554432:glibc.malloc.trim_threshold=268435456'
    else: k,_,x=w.partition('='); env['X_'+k]=x or '1'
  if v=='ceil':
    for c in cases:
      if c[0] in 'bvk': continue
      a={'s':'600 5000000 2 1 0','d':'8 5000000 2 1 0','u':'1 2000 2 1 0'}.get(c) or '600 %s000 2 1 1'%c
      r=json.loads(subprocess.check_output('build/bin/transport_ceiling 8 8 '+a,shell=True))
      out.append('%s:%d/%d'%(c,r['p50_us'],r['p99_us']) if c not in 'sd' else '%s:%dk,%.1f'%(c,r['ops_per_second']/1000,r['shard_cpu_us_per_op']))
    print(v,*out,flush=True); continue
  subprocess.run([binary,'up','--dir',d,'--detach','--etcd-members','1','--cache-size',env.get('X_CACHE','512M'),'--pool-shards','1']+(['--controllers','2','--shards','5'] if 'X_TWO' in env else []),env=env,check=True,capture_output=True)
  for c in (env['X_CASES'].split(',') if 'X_CASES' in env else ['b'] if 'X_BIG' in env else ['s','d'] if 'X_AB' in env else cases):
    big=None
    if c=='b':
      big=subprocess.Popen([binary,'bench','--config',d+'/client.toml']+'--json --progress none --workload uniform --hosts 8 --threads 4 --volumes 8 --set data_size=512M --set min_request_size=1M --set max_request_size=1M --duration 3 --warmup 1'.split(),env=env,stdout=subprocess.PIPE)
    a={'b':'uniform --hosts 8 --threads 1 --volumes 8 --set data_size=64M --rate 20000','s':'uniform --threads 12 --queue-depth 2730','d':'uniform --hosts 12 --threads 12 --queue-depth 512','u':'uniform --hosts 1 --rate 2000'}.get(c) or ('vireo --rate %s000'%c[1:] if c[0]=='v' else 'uniform --rate %s000'%c)
    if 'X_PAUSE' in env: subprocess.run([binary,'balancer','pause','--config',d+'/client.toml'],capture_output=True)
    if c[0]=='h':
      r=json.loads(subprocess.run([binary,'bench','--config',d+'/client.toml']+('--json --progress none --workload vireo --rate %s000 --duration 9'%c[1:]).split(),env=env,capture_output=True).stdout)
      out.append('%s:%d/%d '%(c,r['p50_us'],r['p99_us'])+' '.join('%d'%w['p99_us'] for w in r['windows'])); continue
    if c[0]=='k':
      p=subprocess.Popen([binary,'bench','--config',d+'/client.toml']+('--json --progress json --workload vireo --rate %s000 --warmup 6 --duration 7'%c[1:]).split(),env=env,stdout=subprocess.PIPE,stderr=subprocess.PIPE,text=True)
      for l in p.stderr:
        if 'measur' in l: os.kill([x['pid'] for x in json.load(open(d+'/nodes.json')) if x['role']=='controller'][3],9); break
      r=json.loads(p.communicate()[0]); out.append(c+':'+' '.join('%dk/%.1f/%d/%dM'%(w['ops_per_second']/1000,w['p50_us']/1000,w['longest_stall_us']/1000,(w['single_copy_bytes'] or 0)>>20) for w in r['windows'])+' steal %.3f'%r['steal_fraction']); continue
    p=subprocess.run([binary,'bench','--config',d+'/client.toml','--json','--progress','none','--timeout','5','--warmup','1','--duration',secs,'--workload']+a.split(),env=env,capture_output=True,text=True)
    try:
      r=json.loads(p.stdout); u=r['cpu_us_per_op']
      out.append(('%s:%d/%d(%d)'%(c,r['p50_us'],r['p99_us'],min(w['p99_us'] for w in r['windows'])) if c not in 'sd' else '%s:%dk,c%.1f,h%.1f'%(c,r['ops_per_second']/1000,u['controllers'],u['hosts']))+('!' if r['wrong_answers'] or r['io_errors'] else '')+('~' if r['steal_fraction']>.01 else ''))
      if big: out[-1]+='%dMiB'%json.loads(big.communicate()[0])['ops_per_second']
      if 'X_AB' in env:
        rows=[list(map(int,l.split())) for l in open('/tmp/x-ab.log') if int(l.split()[0])>8000]; os.remove('/tmp/x-ab.log'); t=[sum(x) for x in zip(*rows)]
        out[-1]+='[user %.2f>%.2f all %.2f>%.2f]'%(t[1]/t[0]/1e3,t[4]/t[3]/1e3,t[2]/t[0]/1e3,t[5]/t[3]/1e3)
    except Exception: out.append(c+':FAIL '+p.stderr[-100:])
  subprocess.run([binary,'down','--dir',d,'--accept-data-loss'],capture_output=True); shutil.rmtree(d)
  print(v,*out,flush=True)
  if 'X_TRACE' in env:
    s=collections.defaultdict(list)
    for l in open('/tmp/x-trace.log'): l=l.split(); s[l[1]+' '+l[3]].append(int(l[4]))
    print([(k,len(x),sorted(x)[len(x)//2]) for k,x in sorted(s.items(),key=lambda e:-len(e[1]))[:10]]); os.remove('/tmp/x-trace.log')
